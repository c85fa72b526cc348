# R2004: a traceback with a limit lacked its innermost frame

**Found by** the tester of the fixes to recorded inputs.

**How it showed.** For an error of `open`, `extract_tb(tb, limit=-1)` was empty.

**Cause.** The fix for [R1401](R1401-traceback-differs-in-a-replay.md) left out the engine's frames after the limit had been applied.

**Fix.** They are left out first, from a copy. The tester of this fix found that an imitation of a traceback, as tblib makes, cannot be copied (`replay/stand_in_for_a_traceback_cannot_be_formatted.py`). One is now used as it is.

**Test.** `replay/innermost_frame_of_a_traceback_is_missing.py`.
