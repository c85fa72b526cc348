# F2701: a child's map kept its parent from having any output snapshot

**Found by** a whole run of the tests, on Python 3.10.

**How it showed.** A task's pool had a WAL database open. Now and then the driver was warned that the task went on without an output snapshot, and a death would have left it to a replay.

**Cause.** A cut leaves out a map that stays in its way. But when a process has children, only the image's writer looks at the maps, and its refusal came too late to be learnt from. So a delta got past such a map, and the base of a chain never did.

**Fix.** The next capture leaves out what the writer has refused (`checkpoint/image/obstacles.py`).

**Test.** `test_a_child_with_a_wal_open_leaves_a_task_its_first_output_snapshot`.
