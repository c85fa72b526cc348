# R1402: what describes a machine was taken to be the same on all

**Found by** a review of the worker's design.

**How it showed.** A task that split its work by `os.sched_getaffinity` applied half of it twice on a larger machine. An actor that had replied with a counter from `/sys` died with its node.

**Cause.** Such questions were listed as harmless, and all of `/sys` as installed.

**Fix.** Python's questions about the machine are recorded (`effects/machine.py`), and so are its reads of `/sys`. A replay that pins itself to another machine's cores is not refused.
So are a library's calls of `sched_getaffinity`, `get_nprocs`, `sysconf` and `sysinfo`. Native code's reads of `/sys` are unrecorded operations, except for the layout of processors and memory. So are the user's own listings of `/proc` and `/dev`.

At first a file of `/sys` was copied as it was opened, like any small file. It changes with no change of its age, so a test failed now and then. Each read is now recorded.

The tester of this fix found that a replay was then refused the first machine's limit of open files (`files/raised_file_limit_kills_a_moved_actor.py`). A `setrlimit` that first succeeded now gets as much as there is.

**Tests.** `identity/core_count_applies_calls_twice.py`, `identity/actor_reporting_sysfs_dies.py`, and `tests/recovery/test_surroundings.py`.

**Cost.** One entry for each question. Not measured.
