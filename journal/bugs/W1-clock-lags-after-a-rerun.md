# W1: the clock of a re-run stayed slow

**How it showed.** A task that had changed a file was run again. To its end, `time.time()` and `time.monotonic()` were behind by all the time that the replay had skipped.
A [dormant task](C5-one-task-to-a-process.md) so saw a timeout of eight seconds come after a millisecond.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replay's clock goes on from the last recorded reading for as long as its tape has anything unread. The tape has a mark for each save that came before a change, and nothing ever reads those.

**Fix.** The marks do not count as unread (`Tape::is_replaying`).

**Test.** `tests/bugs/clocks/clock_lags_after_a_rerun.py`.

**Cost.** None.
