# U5: moving a task that had read many files got node after node declared dead

**How it showed.** A task had read 600 files of 1 MB. When its node died, healthy nodes stalled for seconds and were declared dead in turn.

**Found by** the audit of `d39d859`.

**Cause.** The contents were in its history, which moves as one letter.

**Fix.** They are in the object store ([F8](F8-files-in-memory.md)), so the letter names them and carries none.

**Tests.** `tests/bugs/storage/long_history_silences_nodes.py`.

**Cost.** As F8.

**A hole in that fix.** With 20,000 files of 30 kB in place of those, and no snapshots, a healthy node was still declared dead. Once a step has put 16 MB on its tape, all
that is over 512 bytes now goes to the store, and that run loses no node. It is too slow to keep, so its test is
`test_the_small_files_that_a_task_reads_go_to_the_store_once_they_are_many`.

**A history of millions of calls** is read back in one turn. That no longer gets a node taken for dead, since [a busy loop is spoken for](S14-very-many-refs.md),
and S14's tests guard that. A task that had made two million calls lost its node, with both timeouts at 1 s. No other node was lost, the longest turn took
0.75 s, and each call was applied once. That took 95 s on a busy machine, so it is not a test.
