# B5801: a throttled savepoint waited for itself

**How it showed.** A task with brief threads stood still after its ninth call, with no fault and no warning. It went on three minutes later, when its node was killed.

**Found by** the [check of the promises](../audits.md), in one request of 9,048.

**Cause.** Before a savepoint is kept, its writer asks other machines whether they could restore it, by submitting tasks. The program was being held back, so that submission first asked the node for room. The gate lets a writer's submissions pass, but held that question behind the task's next call. That call waited for a cut, and cuts wait for the savepoint.
The path is old. [Turns](../task-turns.md) made it common, since they take a savepoint amid a task's calls.

**Wrong guesses.** A lost turn, a starved writer, and a savepoint that names a call which is still held. A starved writer did stall such tasks for 20 s on a crowded machine.

**Fix.** A thread that makes a checkpoint is never paced.

**Tests.** `images/throttled_savepoint_waits_for_itself.py`.
