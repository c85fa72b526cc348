# U1413: a wrong wall clock moves monotonic time

**Found by** the tester of the core.

**How it shows.** An actor is recovered on a machine whose wall clock is an hour ahead. Its `time.monotonic()` leaps by that hour, and it drops entries that it should have kept.

**Cause.** Machines are tied to [the founder's clock](U3-monotonic-clocks-disagree.md) by their wall clocks alone (`crates/client/src/inputs/timeline.rs`).

**Fix.** Two nodes exchange readings as they connect (`crates/runtime/src/net/shared_clock.rs`). If their wall clocks differ by more than the round trip and 100 ms, the one whose clock has been kept for less time takes the other's. The founder's has been kept since its boot, [unless it has stood still](U2654-suspended-founder-lags.md).
The node corrects the founder's boot in each welcome, so a worker of any release gets the right time with no change of its own.

**Rejected.** A reading with no answer: one that has lain in the socket of a paused node would pass for a wrong clock.

**Cost.** A new message between nodes, four times for each connection. After every machine has rebooted, only a wall clock can say how long that took. A script under `upwell run` still goes by its own machine's.

**A race that was left.** The test failed once, on a crowded machine. The founder's clock began only with its first session, and until then the later guess won. If the first workers of both machines began within one exchange, the founder's clock won, but the other worker kept its hour, since its time never goes back.
The founder's clock now begins as soon as its node has a view, and so before any other can join. `clocks/first_worker_goes_by_a_wrong_wall_clock.py` shows the wrong hour being given out. The overlap itself was not reproduced.

**Test.** `clocks/wrong_wall_clock_moves_monotonic_time.py`.
