# M860: tasks that share a file's lock pile up on a crowded machine

**Found by** the main job on sixteen machines. Its collector's tasks waited by the hundred, each in a process of its own, and their timings were lost.

**Cause.** The task asks for the number of a log, to read its end by `os.pread`. That recorded the whole log, of up to 5 MB, and the next save waited for its three copies, all under the lock.

**The wrong guess** was that the holder lacked a core. [Favouring tasks failed](../checkpoints-that-keep-up.md#what-failed-tasks-ahead-of-actors), and the profile had been of a log of under 500 kB.

**Fix.** A file that is open for appending is recorded whole only up to 32 kB. Beyond that `os.pread` is recorded, and a native read is noise. With a log of 4 MB a visit went from 55 ms to 18, and on 16 and 64 machines no timing was late.
A lock's holder still has only its share of a core, like any other job.

**Test.** `test_a_replay_has_what_was_read_by_the_number_of_a_long_log_and_appends_nothing` shows that the replay is still right. No test shows the pile-up.
