# R7504: the reader of a file that another keeps rewriting could not reply

**Found by** a probe of five ordinary obstacles beside a thread, after [R7169](R7169-reader-of-a-growing-file-cannot-reply.md). An open listing, a deleted working folder and 170 files under a soft limit of 200 were no obstacle. A file that another process changes in place held the first call for 28 s if it was open, and 46 s if it was mapped. With a faster writer the task raised `NondeterminismError`.

**Cause.** A snapshot was refused if an input had changed since the pause, in case the process itself had gone on to change it.

**Fix.** A delta is taken while the process stands still, so only another can have changed the file, and that is no obstacle. A base is tried as before a few times, and then takes the file as it is, and is kept in reserve.

**Left.** Over 1,024 threads are still a lasting obstacle (R540). That limit sizes tables which are filled while no allocation is allowed, and the tests of obstacles rest on it. To lift it was not tried.

**Test.** `tests/bugs/concurrency/reader_of_a_rewritten_file_cannot_reply.py`.
