# M7314: a task that has read a local index fails after a death

**Found by** reading. It is what [M7103](M7103-task-with-a-local-index-fails-after-a-death.md) has left.

**Cause.** The task's replay has been given the lost file's contents, and its later writes rest on them. An empty file must not pass for that one, so it raises.

**Fix.** None yet.

**Test.** `tests/bugs/replay/task_that_has_read_a_local_index_fails.py`.
