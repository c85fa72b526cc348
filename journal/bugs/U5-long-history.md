# U5: moving a task that had read many files got node after node declared dead

**How it showed.** A task had read 600 files of 1 MB. When its node died, healthy nodes stalled for seconds and were declared dead in turn.

**Cause.** The contents were in its history, which moves as one letter.

**Fix.** They are in the object store ([F8](F8-files-in-memory.md)), so the letter names them and carries none.

**Tests.** `tests/bugs/durability/long_history_silences_nodes.py`.

**Cost.** As F8.

**A hole in that fix.** With 20,000 files of 30 kB in place of those, and no snapshots, a healthy node was still declared dead. Once a step has put 16 MB on its tape, all
that is over 512 bytes now goes to the store, and that run loses no node. It is too slow to keep, so its test is
`test_the_small_files_that_a_task_reads_go_to_the_store_once_they_are_many`.

**Still open.** The history of a task that can have no savepoint moves as one letter, however many calls it has. No program shows harm from that: on one busy machine, a task
had not made 600,000 calls after three minutes, which is as long as one of these may take.
