# F1505: a job's lines in a log on a lost disk were gone

**How it showed.** Two actors appended to one local log, and the one that had not made it lost its lines. An actor that came back to its first machine lost what it had written on the second.

**Found by** the testers of the known issues and of training programs.

**Cause.** [F570](F570-replay-wrote-to-anothers-file.md)'s fix left such lines out, so that no machine's own log would be given another's.

**Fix.** A job's appends to a local log are a stream, which its checkpoints carry (`replay/logs.py`). Each logged write says which disk it went to. A recovery adds what is missing to the job's own log, or to one that it has written to before. A replay also adds it to a log that a recovery has begun.
Any other log is still left alone. The job then reads a hidden file with its earlier lines and that log's. A command or native code that opens the path sees only the latter.

**Tests.** `appends/shared_log_loses_an_actors_lines.py` and `appends/own_log_loses_its_middle.py`.

**Cost.** On a cluster of several machines, checkpoints hold a job's own lines in a shared local log, until that is rotated.

**Tried.** To add a checkpoint's lines to a new file on the next machine, which [F571](../own-files.md)'s test forbids. To know a former log by its inode alone: each `tmpfs` counts from the same number.
