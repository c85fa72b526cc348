# R153: `PlacementGroup.wait` decided by a clock that was not recorded

**How it showed.** An actor polled a group, and died in its replay. One run had used up its timeout before it submitted its probe, and the other had not.

**Found by** programs written to test the core.

**Cause.** The engine's own readings of a clock are not recorded.

**Fix.** The decision is.

**Test.** `tests/bugs/clocks/wait_for_a_group_reads_the_clock.py`.

**Cost.** A bit in the log.
