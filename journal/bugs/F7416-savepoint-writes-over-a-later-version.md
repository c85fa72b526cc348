# F7416: a replay from a savepoint wrote over a later version

**Found by** the random programs of files, once in 400. A task saved an array several times under one name, and the file ended with an early one.

**Cause.** It is [F2709](F2709-replay-from-an-image-writes-over-a-later-version.md) for a savepoint, whose fix was only for an actor between two calls. The restore opened the real file, and native code's writes to a file that was begun afresh are made again.

**Fix.** Any such file that is open for writing at an image is marked as it is closed, and a restore that finds the mark gives it a placeholder.

**Left.** One that is open for reading too, within a step: a placeholder would give native code zeros.

**Test.** `tests/bugs/files/savepoint_writes_over_a_later_version.py`.
