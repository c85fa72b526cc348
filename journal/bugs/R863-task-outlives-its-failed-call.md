# R863: an asyncio task can outlive the failed call that made it

**Found by** working through [unwinding](../unwinding.md). It has not been seen in a program.

**Cause.** Unwinding cancels the call, but not a task from `create_task`, which other calls may await ([R284](R284-killed-call-was-cancelled-in-its-replay.md)). If that task was the culprit, it kept crashing the actor.

**Fix.** Such a task is given one more process, and a cut is taken before it first runs there. In any later process it is cancelled as it wakes, with a warning. The second worker that unwinds a call now goes on from the cut too.

To cancel it only after a crash by the process's own doing would miss a task that takes all the memory. To keep the call open until its tasks had ended would stop its actor's checkpoints. Neither was built.

**Cost.** An innocent task of a failed call is cancelled at its actor's next death.

**Still open.** If the task crashes as soon as it runs, and only cuts could bring the actor back, that died in one run of five. It had in seven of ten, until a chain was no longer dropped as doomed during unwinding.
Our guess is that a cut finds the task between the check and the crash, so that every restore ends there.
