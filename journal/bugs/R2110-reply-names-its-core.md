# R2110: an actor dies in its replay if a reply depended on `sched_getcpu`

**Found by** the review of the worker's design.

**Cause.** glibc reads the core's number from memory, so no system call shows it.

**Fix.** Stubs for `sched_getcpu`, `getcpu` and `syscall` note the question as a draw, so the process is saved ahead of its next output. To record the answer was rejected: an allocator may ask, and recording allocates.

**Cost.** A snapshot for each output that follows the question, also where only an allocator has asked. Not measured.

**Test.** `identity/reply_names_its_core.py`.
