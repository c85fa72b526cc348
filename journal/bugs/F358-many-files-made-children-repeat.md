# F358: the children of a task with many open files appended twice

**How it showed.** A task held 300 files open, and forked two children, each of which used a socket of its own and appended to a file. A replay appended again.

**Found by** programs written to test the last fixes.

**Cause.** F85's fix watches 256 inherited descriptors, and beyond that counts any socket as shared. It was given plain files too.

**Fix.** It is given only pipes and sockets (`_worker/inputs/siblings.py`). Over 256 of those still count so.

**Test.** `processes/children_of_a_task_with_many_files.py`.

**Cost.** None.
