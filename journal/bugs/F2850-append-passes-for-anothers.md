# F2850: an appended line was lost if another's had the same bytes

**Found by** the tester of clients.

**How it showed.** 3,000 tasks each appended their number to one log, with `with open(path, "a")`. After 300 kills of workers, 6 or 7 lines were missing. Nothing warned.

**Cause.** The log had the append as begun, with the file's size. A recovery looked for its bytes past that size, and took "20" in another's "120" for its own, or an equal line.

**Fix.** An attribute of the file says how far the append has come: waiting for its save, being written, or written (`effects/files/append_marks.py`). One that was waiting is made, whatever the file holds.
Only a death in the write itself leaves doubt, and a line must then be found as a whole line. To demand that always would repeat a line that had followed another's unfinished one.

**Test.** `appends/appended_line_passes_for_anothers.py` kills at each stage. The tester's program loses no line to 254 kills.

**Cost.** Four calls on attributes for each append that waits for two saves and a sync, and one for each that is replayed.
