# U2552: a wall clock that was set later moved monotonic time

**Found by** the tester of the operator's tools.

**How it showed.** NTP corrected a machine by an hour after its node had started. An actor with `env_vars` that was recovered there leapt by that hour.

**Cause.** The node gave the founder's boot by the wall clock of its own start, and a later fork server read that clock anew.

**Fix.** The node counts it from its machine's boot, so no wall clock comes between the two.

**Test.** `clocks/corrected_clock_moves_monotonic_time.py`.
