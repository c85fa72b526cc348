# F571: each image had a copy of a log that others shared

**How it showed.** An actor that appended to its machine's trace had all of that in each image, up to 64 MB. A machine with no trace was given the dead one's.

**Found by** reading the code, for [F570](F570-replay-wrote-to-anothers-file.md).

**Cause.** An image carried every file that was open only for writing.

**Fix.** A log is opened again by its path. It is carried only as one of [the job's own files](../own-files.md), which it is while nobody else has appended to it.

**Test.** `appends/checkpoints_grow_with_a_shared_log.py`.
