# R2003: a forked child died of a breakpoint

**Found by** the tester of the fixes to recorded inputs.

**How it showed.** With no fault, a pool's child died of `SIGTRAP` in a native thread that had blocked its signals.

**Cause.** It had inherited the breakpoints of [R1406](R1406-processors-counter-and-generator.md), but not the net that keeps their signal unblocked.

**Fix.** A fork removes them.

**Test.** `processes/forked_child_dies_of_a_breakpoint.py`.
