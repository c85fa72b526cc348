# F3400: a power cut lost appended lines that had been acknowledged

**Found by** the observer of what tasks show while their node is lost.

**How it showed.** A task appended ten lines by `os.write`, and power failed after the fifth. It was recovered and returned, with no warning. All lines but the first of those five were gone, or were zeros.

**Cause.** Only a run's first append was synced. The others were logged as done, and a replay took a logged append for present if its disk was the same.

**Fix.** [The node makes appends](../node-appends.md), and the log keeps their bytes until the file is synced.

**Tests.** `durability/power_cut_loses_appended_lines.py` and `power_cut_under_a_shared_trace.py` show the bug. `appends_meet_a_full_disk.py`, `truncated_trace_stays_empty.py`, `files/hot_loop_looks_at_its_trace.py` and `moves/hot_loop_loses_its_machine.py` guard against what the fix could break.
