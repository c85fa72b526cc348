# A replay that differs is never silent

Tasks and open calls [now raise](raising-on-divergence.md) where this has them go on.

**Problem.** Three programs showed three holes. An actor that flushed a buffer by the clock delivered items twice with no word, since a
replayed call that *left out* its calls counted as faithful. A task with a timestamp in its actors' arguments forked in silence, and
then hung for ever, because the first run's actors kept the resources that the second asked for. And the one warning that there was
got lost whenever the node that died was the driver's, which is where a program's first actor is placed. Recording inputs cures those
three programs, but not their kind: a GPU or a library in C can do the same. The options below were weighed on paper.

**What a history remembers.** An event was a digest and an answer, so nothing could say which call had differed, or tell a call from a
`put`. It now has a byte that indexes the step's distinct labels. A label in each event would have cost a long history tens of
megabytes. If only waits, puts and lookups are left behind by a fork, nobody can tell the re-run from a first run, and nothing is said.

**The open call.** An actor's open call that forks past calls of its own could go on as a task does, fail alone, or end the actor.
Going on repeats calls, which promise 3 forbids in spirit. Failing alone looks tidy, but a call that differs on the same arguments and
inputs is evidence that the *state* differs, and the actor would go on answering from it. So the actor ends. The exception is a call
that the engine itself has given fresh inputs after two crashes: there the cause is known, and a poisonous call must not cost the actor.

**Going on.** Before, a finished call that went on had every differing call refused. For a learner on a GPU, which pushes weights that
differ in their last bits, that raises in the middle of the method and leaves the state half updated: far worse than the last bits. A
call to the same label at the same position now stands in for the first, and gets its reply.

**What an abandoned run made.** Dropping the step's holds would free only unnamed actors that nobody else holds, and their names only some
time later. So they are killed, in the same record that cuts the history: with two records, a failure between them would let a third run
follow the old history to dead actors. The re-run's claims and lookups wait for those kills. Letting a claim displace its predecessor at the
registry would have spared the wait, but a lookup could still have found the doomed actor.

**Warnings** are records, and letters to the driver's shard, which keeps one for each key. So they arrive once, through any failure, and
ahead of a result that takes the same way. Resending from the node that noticed would have needed timers, and died with that node. They
are printed by another thread, so a `get` waits up to a second for that thread first.

**Ray's restarts.** A hook in Python can imitate them with a checkpoint that holds only the constructor's arguments. But it cannot count a
lost machine against `max_restarts`, nor fail the calls in flight. In the core, such an actor's log has only its open calls, and begins
again with the constructor when its worker has gone. Its requests go on its process's lease, since no step lasts to hold the refs in its
state. A call runs only once it is saved: otherwise its sender would deliver it again to the next primary, which had never heard of it.

**The drill.** Killing at random from outside mostly hits idle workers, and cannot know what the state should be. So the workers choose: a task
dies with all of its code run, and an actor before a call. Dying *after* a call was the first thought, but then nothing says that
the actor is ever looked at again.

**How it is checked.** `tests/recovery/test_divergence.py`, `test_restart.py` and `test_drill.py`; the simulator's `divergence` scenes; and
`make chaos`, whose noise is drawn under `unrecorded()`. It came from C at first, but that kept the ledgers from being checkpointed, which
showed only as a zero among the run's figures. So any warning that the workload has not earned now fails the run. Four bugs were planted, by `python3 crates/sim/plant_bugs.py NAME` on `67f5744`, and the
simulator caught each: `overlook-a-reply-that-differs` at seed 9, `fork-in-silence` at 36, `claim-a-name-before-the-abandoned-run-frees-it` at 2
and `run-an-unsaved-call-with-no-history` at 692.
The testbed's first way of killing a worker killed all of a node's one after another, and
sometimes the actor twice, since it had moved to an idle worker in between. It now stops the node meanwhile.

`python -m chaos run --seconds 180`, with seeds 1 and 2 at once on a busy machine just before `05ee5be`, passed with 280 and 221 ordinary programs
through 17 and 20 faults. Only 2 and 1 rollouts forked, so most forks there are those that the `experiment` task brings on itself. Before
faithful checkpoints and recorded turns had landed, a run of 60 s had 42 violations, among them the programs with a set, with globals and with a lock.

**Left open.** Threads that share out their work may ask in any order, so a difference in their calls shows only when their step ends.
Tasks that an abandoned run submitted still run. State that differs without reaching a reply or a call is found only by a drill.
