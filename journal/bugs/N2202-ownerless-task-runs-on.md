# N2202: a lost shard's task runs on, and cannot be stopped

**Found by** the tester of the operator's tools.

**How it showed.** Readers were told that the task was lost, but it kept its resources on a healthy node. `cancel` and `upwell stop` did nothing.

**Cause.** A cancellation goes by the task's owner.

**Fix.** A shard cancels such a task by force, when it records the loss or when the task arrives. That is where it already ended actors.

**Test.** `tests/bugs/jobs/lost_shards_tasks_cannot_be_stopped.py`.
