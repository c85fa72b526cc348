# How the main job keeps flowing, and how it is timed

## Who starts the next episode

Simulators must never idle, no task may run for ever (its history could not be cut), and there is no barrier.

- *The driver submits every rollout.* Each handover would go through the driver's shard, and every simulator would stall
  when the driver's node died. Not built.
- *A conductor actor for each simulator.* Twice the actors, and a further call in every handover. Not built.
- *A rollout submits its successor*, with its own last step as an argument. Chosen: the handover is local and overlaps that
  step, and the driver only follows the chain and writes it down. The order to stop arrives with the weights.

The cost is on Ray, where a ref dies with the worker that made it. In one run with a node of four killed
(`--engine ray --cpus 4 --share 0.5 --seconds 8 --kill`), at least seven of eight chains ended in `OwnerDiedError`, and the
learner came back without its state. A job whose driver owned every rollout would lose fewer chains there, so Ray's work
lost on this job says little. Its lost actor state does not depend on that choice.

## Timing a task that nobody waits for

Getting a reward after its step adds the step to its overhead. Getting it first makes the simulator wait for rewards.
A `wait` on both is a choice, which a declared rollout would have to save at every step. So other threads do the
gets, one for each outstanding call. At first each episode had a `ThreadPoolExecutor`, samples went to a file on disk, and
each reward was passed the whole set-up so as to find that file. [hotlines.md](hotlines.md) says what that cost.

## Timings leave by files

A declared function's results and submissions may not depend on a clock, or on its node's ID. Samples are appended to a
file on each machine, unbuffered, so a killed worker's survive it; the earliest sample of a call is its first attempt.
They are fetched through the engine every two seconds, because a real machine that dies takes its file along.

## Sections

Two thousand busy cores end about 2,500 episodes a second. By arithmetic, not by a run, the first form of the job could not
have stood that: one learner would answer every node, the hottest of sixteen replay shards would take 70 MB a second, the
driver would read 15 MB of samples a second, and the serial check would take ten minutes.

- *Many small jobs side by side.* Simplest, but nothing would cross the cluster, and the run has one policy.
- *A learner for each section, all making the same update.* The weights would never have to spread.
- *One learner, and a herald for each fifty nodes.* Chosen. The weights still go from one node to all, twice a second.

Fragments stay within a section, so the job has less all-to-all traffic than it would with one set of shards. Each section is
checked on one of its own nodes. Up to fifty nodes there is one section, and the cluster does what it always did.

## Two things that the definitions did not foresee

- Simulators that hold three quarters of the CPUs hold all of them once one node of four is dead, and no reward task
  would fit. So each reserves only as much as leaves a CPU on every survivor: 0.87 for 24 simulators on 4 × 8.
- Once displaced simulators run again, the useful rate is above the survivors' share of the old one, and the integral of
  work lost falls for as long as the run lasts. The job reports its peak.
