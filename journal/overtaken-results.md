# Results that a kill or a cancellation could overtake

**The problem.** Declared code is shown a result before it is saved, since a re-run would make it again. The audit found
that it might not: a task read 42, its node died, the child was cancelled, and the re-run read an error for the same ref. At first
promise 2 was narrowed to allow this, and the simulator's workload avoided it.

The oracle now compares every read of a ref, even those of runs of which nothing was saved, and the workload aims kills and
cancellations at such results in nine ways (`workload/overtaking.rs`). Of the first eight, six broke the promise when staged, and
3 of 3,000 random seeds did (simulated). Removing a placement group and cancelling an ancestor did not, and were closed by reasoning.

A new primary cannot know what the lost end of the log held. So either a result is not shown unsaved, or the saved log must say
that it may have been, and whatever would overtake it must wait.

| Option | What it costs |
|---|---|
| After a crash, every cancellation of a declared task waits for its re-run | Not built. Cancelling a sweep of slow tasks would run them all, and one that fits no node would never be cancelled |
| Show nothing unsaved that anyone else could cancel | Built. A driver's chain of declared tasks fell from 10,255 to 1,748 links a second |
| **That, but for two cases which the saved log can name, and for which cancellations wait** | Chosen. The chain does 11,776 |

Those rates are measured, once each, on three nodes of a busy machine:
`python -m benchmarks.shapes --declared --nodes 3 --cores 3 --seconds 2 chain`. The second option is the commit "Let no kill or cancel
replace a result that a lost run has read".

- **A private child** (`log/private.rs`) is one whose ref its parent has given to nobody. Only the parent's own recursive cancellation can
  reach it, and after a crash that ends the parent's worker, so nobody is left to read the error.
- **A streak's replies** (`exclusive/held.rs`). Kills already waited for a booking. They now also wait for the streak's open calls after the task has
  ended, since the reply may have been handed to a successor, as in the main job. Replies outside a streak, and those of an
  actor in a placement group, wait for their save. That makes a rollout in a placement group slower by one save a step, which was not measured.
- **A chain's links** (`chains.rs`) are brief declared tasks for which another task is waiting.

**A wait needs an end.** If the actor can find no node, a kill would wait for ever, and to go ahead would be to replace a value that
may have been read. After 30 s those calls are given up as lost, with a warning. That is what has happened to them.

**A wrong guess.** The first version also protected the calls that a re-run makes anew. A task that cancelled its own endless
call then waited 30 s for it, which an older test caught. Such calls have new IDs that no lost run has read. What a task makes of them
could still differ, so a task that has called an actor has its own result shown only once saved.

The declared main job did not change beyond its noise: 79.6, 79.3 and 79.2% of cores usefully busy before, and 78.4, 79.4 and 80.8%
after (measured alternately on eight quiet cores of a busy machine, with
`python -m benchmarks.training --declared --nodes 4 --cpus 2 --share 0.9 --seconds 12`).

**A kept child whose claim is false** was the other way for one ref to give two values, since its parent's re-run runs it again unseen.
To log a digest of every kept result would cost what keeping saves, and equal values need not have equal pickles. So only a child that draws
from the system's entropy or a global generator is logged, at the moment that it draws. One that depends on a clock is still not caught,
unless its parent passes the value on.
