# State goes with the output

A replay of racing threads is exact only if every race was recorded, and many are not. So such a job sends a *cut* of its process with each batch of its outputs,
and nothing that was shown is run again.

## How

- The session's *gate* (`session/src/gate.rs`) holds back replies, calls, items and leave to change the outside. A thread of the worker's stops the others wherever
  they are, and takes a cut: an image at first, and then the pages that have changed.
- The cut and the outputs that it covers are **one entry** of the log. So a restored process keeps the IDs that it had proposed, and only asks its open questions again.
- A chain gets a new base once it is larger than the old one and 16 MB, or has 4,000 links.
- The chain lies *over* the history, which is logged as ever. It is used if every output since its base has had a cut. Otherwise the job is replayed.
- A call may have been doomed before the cut. So a second crash by its own doing, with no progress between, drops the chain, and the replay leaves that call out.
  A call that is in the cut and has no retries left puts the chain in reserve, and may be [unwound](unwinding.md).

Actors that take turns have cuts. So do plain actors that reply while callbacks of futures are pending, and any job whose noise comes from another thread or whose image was
declined. Other plain actors and tasks, which are all that the main job has, take none, and a test asserts that.

## What it costs

Two runs each, by turns, on three nodes of a machine with a load of about 25.

| | Turns alone | With cuts |
|---|---|---|
| An async actor's empty call | 0.7 and 1.0 ms | 7.9 and 9.1 ms |
| The same in a batch, a second | 19,500 and 20,300 | 11,000 and 13,100 |
| A threaded actor's empty call | 0.7 and 0.8 ms | 7.6 ms |
| The same in a batch, a second | 11,700 and 16,600 | 3,600 and 3,900 |
| Twenty products of matrices | 26 and 28 ms | 42 and 50 ms |

A delta of such an actor has about 17 kB. On a busier machine a cut took 5.5 ms of processor time: 4.1 to 4.4 to stop the process and find its changes, and 0.6 to list its descriptors from Python.

Plain noise still takes an image. A chain is dropped for a doomed call, and the replay beneath it would then meet that noise.

## Wrong guesses

- **That a refused cut should hold its output back.** Actors that keep a child or a connection would hang, and most of them replay well. After eight tries the outputs go, and the
  chain is not used until a cut succeeds. That leaves [R540](bugs/R540-no-cut-can-be-had.md), and it is why turns cannot be deleted yet. Many such cuts are now [kept in reserve](reserve-cuts.md).
- **That holding the interpreter is enough.** PyO3 lets go of it to make an exception or intern a string. A thread then waited for the session, which the cut had locked, while it held the interpreter.
- **That cuts can follow each other at once.** A busy actor then got nothing done. Its steps now run for twice as long as a cut has taken.
- **That a base is small.** Bases filled a small disk that had room for the history. One now needs three times its size and 256 MB to spare.
- **That every free actor can afford them.** Forty calls that each changed a 200 MB array took 56 s, and had taken 4. Deltas now have a budget, beyond which the actor is left to its history,
  unless a replay is known to differ. Those calls take 4 s again.
- **That the engine changes nothing by itself.** A pickle for noise flushed an actor's log, and a restore from the cut before that wrote the lines again, in about one run of five.
  An actor with cuts and such a file now has no pickles for noise.
- **That a task should have them once it starts a thread.** That cured tasks whose threads race without a lock. But the main job's rollouts start threads that only wait, and each of
  their calls then took a cut. It was undone, so such a race can still give a task's re-run other items or calls.
- **That cuts are needed only once calls overlap.** An async actor's commands, and a threaded actor's locked files, went wrong in a replay with one call at a time.

## Tests

`tests/recovery/test_output_snapshots.py` kills workers and nodes at random under a racing actor. The simulator's `--cuts` has workers go on from cuts, under its usual oracle.
