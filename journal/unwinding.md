# A failed call that others have seen is unwound

A call that used up its retries, or was cancelled and then lost its worker, was left out of its actor's replay. That is the best outcome while nobody has seen it: the actor is as if it had not been called.
But another reply may have shown its work ([R114](bugs/R114-overlapping-call-uses-up-its-retries.md)), it may have made calls or given items ([R272](bugs/R272-cancelled-call-was-rolled-back.md)),
or it may have ended another actor ([C145](bugs/C145-failed-call-had-dropped-a-handle.md)). A cancelled task that lost its node never ran its `finally` ([R273](bugs/R273-cancelled-task-skipped-its-finally.md)).
Four earlier fixes, each for one of these, had been undone.

## How

The caller gets its error at once, but the call stays open. A new worker brings it back to where it was, and raises `KeyboardInterrupt` or `CancelledError` in it. It then finishes like any other call, so what its `finally` does is logged once.

- **Beside other threads a call is first left out on trial.** No new call is sent until the replay has repeated every output. If it differs, crashes, stands still for ten seconds or is about to show something new,
  its turns are struck from the log and the call is readmitted.
- **Three workers try.** The first goes on from the last [cut](state-with-outputs.md), if there is one. The second replays the call as far as its turns go. The third stops one instruction short of its last preemption, which gets round native code that never returns.
  It also cancels the tasks that the call had started. Then the call is left out after all, and the actor dies unless it agrees with all that it has shown.
- **A cancelled step is let go on for a second** after its last output, since the `try` that gives a lease back usually begins just after the call that took it.
- **The place is an input, and the exception is noise.** So a savepoint or a cut follows it as a rule. Without one, a later replay raises at the same line or synchronisation point, in the first round of a loop that has come as far.

## Options

| Option | Why not |
|---|---|
| Always keep the call, from the cut | A call that had changed half of an invariant under a lock, unseen, is undone whole today. It would have been left half done |
| Let the call run on, with nobody waiting for it | It may be why the worker was killed ([R284](bugs/R284-killed-call-was-cancelled-in-its-replay.md)), or be about to crash again |
| Cancel its task | That cancels what it awaits, which others may share (R284 again). The task's wake-up is now moved to a cancelled future of its own |
| Hand the coroutine to a new task | Cancel scopes, as in anyio, refuse to end in another task. Not built |
| Keep a dropped helper alive until the call has ended | A call that never ends must free its helper's GPU and name. Once its hooks have run it cannot be given back, so it is the call that must stay |

## Wrong guesses

- **That the order could follow the restore.** A restored coroutine's timer had long run out, and it crashed before the order came. The restoring worker now hands over the list of failed calls.
- **That a sleep in C is a stuck call.** The signal by which a node has its worker read ended it, and the test's call simply returned. The test now deadlocks on a mutex.

## Old logs

A crash or a kill in a log of format 35 must still skip its call, since the records after it assume so. Each primary now begins with a record of its format, and these rules hold from there.
An image of format 35 ends on the new order, so its call is left out after three workers.

## What it costs

Nothing was timed with no fault: it adds one lookup to a record that finishes or submits anything, and one to a worker's call. After a fault, a thread that waits for something of the call on trial takes five seconds to say so,
and native code that never returns takes five more for each worker. A cancelled task that had made calls and has lost its worker raises a second or more later than it did, and up to thirty if no node can run it.
