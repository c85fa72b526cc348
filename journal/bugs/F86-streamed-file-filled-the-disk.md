# F86: a task that streamed a file filled the disk, with no failure at all

**How it showed.** A task with a thread read a file of 1.5 GB and made a call for each piece, on a node with a disk of 1 GB. Its next `put` waited for room until the run was given up.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [F5](F5-half-live.md) kept each read of a huge file until the next savepoint, up to 2 GB. A task that has threads, or much memory, takes none.

**Fix.** Between two savepoints a step keeps 256 MB of such files, as much as of one smaller file. The rest is only checked in a replay. The program now ends in 4 s.

**Test.** `test_a_task_that_can_have_no_savepoint_keeps_only_so_much_of_a_file_that_it_streams`.
