# C13: a generator with backpressure waited for ever for a reader that had ended

**How it showed.** An actor that was reading another's generator was killed, and the producer took no more calls.

**Found by** the audit of `d39d859`.

**Cause.** Pacing was stopped at the end of a task and at that of a driver, but not at that of an actor.

**Fix.** Pacing also stops once nothing but the stream holds its next link. That was meant to replace the other two rules, but the
simulator then hung in 12 seeds of 1,000, so they stay.

**Tests.** `tests/bugs/steps/dead_reader_blocks_generator.py`.

**Cost.** None known.
