# A cut in reserve

**Problem.** [A cut goes with each output](state-with-outputs.md), unless it is refused. It was refused for any connection, and whenever a thread was changing the outside. The output then left, and the actor died if its replay differed.
To take those cuts anyway would have broken what a replay does well: it makes a connection again, and it settles a change that was under way. A restore resets the one, and may repeat the other.

Tasks that read a clock in `unrecorded` had the opposite trouble. A savepoint would have cured their repeated calls, but their next attempt has been promised to read afresh.

**Decision.** Keep both, in an order. Such a cut is logged as ever, but marked. The job is replayed first, and goes on from the cut only once that replay has differed. So what was right stays as it was, and a death becomes at worst a reset connection.

| Option | Why not |
|---|---|
| Hold the output until nothing is in the way | An actor that keeps a connection would hang |
| Restore the last good cut, and replay from there | It needs a place in every thread's tape and in the turns, at a moment that the threads did not choose |
| Take the imperfect cut only after noise | A race inside a library makes none |
| Chains for plain actors' noise too | One noisy call would cost every later one, and a doomed call cannot be taken out of a chain. Their savepoints [became deltas](checkpoints-that-keep-up.md) instead |

## How

- A chain's *standing* is current, in reserve or behind (`store/src/tables/output_snapshots.rs`). A replay that makes a new call, item or reply leaves it behind. The store sees to that, since the replaying worker knows nothing of it.
- The node turns to the reserve where it used to end the actor, warn or guess. So it does at any call that is not in the history while others there are left, since to admit it would spoil the reserve.
- A worker may ask for that too: before it makes a change that is not in the log while logged ones are unread.
- A logged change takes a cut as it begins, and another follows it. One for every save, reads too, made a program with many requests time out on a crowded machine.
  An append or a change of names that is restored from the first looks whether it has been made, as a replay would.

## Cuts that the engine itself lost

`UPWELL_TRACE_NOISE` now names each refusal. It showed the first two. The others were found by reading, after storms of kills had ended actors.

- The monitor of turns reads `/proc` every millisecond. It let go of the interpreter just while it had a file open, so that was when a cut got in, and was refused, many times in a row. It now keeps the interpreter.
- A replayed reply was held for a cut, which the node could not keep until it had compared that reply. The refusal opened the gate for twenty times the cost of a base.
- An ordinary image let out all that was held as it began, and left the chain behind until it was written. Now the image gives way.
- Two kills in a row during a restore were blamed on the chain. It now takes sixteen.

A request of the image's writer could also overtake a held `put` that it named. The node then ended the worker, for an ID that "has been named before".

## A wrong step: secrets

At first every task that had used `unrecorded` got cuts. But the documents tell users to read passwords there, and a cut has all of memory: [X97](bugs/X97-secret-in-a-savepoint.md)'s program failed.
Now the net watches the block. A task is saved only if that made no system call but for clocks, sleeps and memory, or if it says `saves=True`. What a program forbids us to store cannot be recovered.

## Where a cut's time goes

Medians of 200 empty calls on three nodes, at a load of 50 to 70, where even a plain call took 6.5 ms. One run each, so only the proportions mean anything.

| ms a call | Before | Now |
|---|---|---|
| A plain actor | 7.0 | 6.5 |
| An async one with turns alone | 6.3 | 10 |
| With cuts | 15 | 18 |
| A threaded one with cuts | 18 | 17 |
| A plain one that calls `id` | 167 | 35 |

Of a cut's 12.6 ms, comparing 1,100 pages took 4.1, releasing the threads 3.0, sending 1.6, the survey 1.2, stopping 0.3, and Python and packing the rest. `perf` showed no function above 8%.
Listing descriptors natively took that part from 1.2 ms to 0.7. It also gives up the interpreter less often, and a call beside a busy loop went from 93 ms to 55 and 61. Nothing else was won.
So turns are the cheaper wherever they are right. But nothing shows when a library's threads have raced, so both stay.

## Left

A request that was in flight at a reserve cut is made again if it is httpx's. Any other raises its client's connection error. A thread that was between a change's save and the change itself, as another's output was cut, may make it twice. Submitted scripts have no cuts.

## The guesses

An actor whose class named `id`, a port or a thread's ID used to go on with a warning, whatever made its replay differ. That is gone: it is saved instead.

A task's changed call is still matched by its site, where it has no reserve: for a GPU, a secret, or threads that race unseen. To fail such a task at its end was written, and not kept or run.
An unseeded rollout is promised that it may go on differently, the promise check's rollouts do, and so do the first release's tasks in an upgrade. So the matcher and the turns stay, and no patched name has gone.
