# K7707: pickle misplaces a growing file

**Found by** a tester. WRONG, in silence, with no fault. An actor with `checkpoint="pickle_every_call"` reads lines by `next(file)` (or `for`, or a `csv.reader`) from a file to which another process keeps appending. It stays far behind the writer. Taking a pickle moves the LIVE file back, so the actor reads lines twice, and pieces of lines. Right: each line once. The control stops the writer first.

**Cause.** `_position_in` (_worker/checkpoint/pickle/files.py) seeks the buffer to the end of the file and takes all that `read()` then gives for read-ahead. What was appended between those two steps counts too, and it seeks there.

**Fix.** The text is taken from the decoder with no read of the file at all.

**Test.** `tests/bugs/pickles/pickle_misplaces_a_growing_file.py`.
