# U1413: a wrong wall clock moves monotonic time

**Found by** the tester of the core.

**How it shows.** An actor is recovered on a machine whose wall clock is an hour ahead. Its `time.monotonic()` leaps by that hour, and it drops entries that it should have kept.

**Cause.** Machines are tied to [the founder's clock](U3-monotonic-clocks-disagree.md) by their wall clocks alone (`crates/client/src/inputs/timeline.rs`).

**Still open.** Nothing has been tried. A worker cannot tell a wrong clock from a long outage. A node could measure its offset from a member's clock as it joins, and give that in each worker's welcome.

**Test.** `moves/wrong_wall_clock_moves_monotonic_time.py`.
