# F14: a replay drew another number than the one that it had written to a file

**How it showed.** A task drew a factor, wrote it into C, and compiled that. It died before its next call. The replay drew another factor, left the write and the command out, and
reported the new factor with the old result.

**Found by** a later run of [the fifth audit's ordinary programs](../audits.md#ordinary-programs).

**Cause.** A re-run's global generators get a new seed once it has passed its last call, though changes that rest on the old stream may lie beyond that.

**Fix.** The stream is kept while the tape has a change ahead.

**Test.** `test_a_draw_that_decided_a_change_after_the_last_call_is_drawn_again`.

**Cost.** None.
