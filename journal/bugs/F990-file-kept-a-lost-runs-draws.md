# F990: a file kept what a lost run had drawn

**How it showed.** A task appended twenty values that native code had drawn, and returned them. After a death the file had nine of the first run's, and the result nine others. Nothing was said.

**Found by** variants of [F480](F480-native-change-ahead-of-the-log.md)'s programs.

**Cause.** Each append had a cut, kept in reserve. But a replay left a logged write out by its length alone, so it never saw that it had differed.

**Fix.** After a draw, a write's checksum is logged too, as it was after `unrecorded`. A replay that finds another turns to the reserve.
At first it did not wait for its node's answer, and in one run of ten a file still gained a second value. It seems to have gone on to a new append before it was ended. It now waits.

**Test.** `file_keeps_a_lost_runs_draws.py`.

**Cost.** After a draw, each of a run of bare appends waits for a save. Not timed. Work that can have no cut may still [mix two runs](R540-no-cut-can-be-had.md).
