# U2651: a snapshot took its new machine's wrong wall clock

**Found by** the tester of the operator's tools.

**How it showed.** As [U1413](U1413-wrong-wall-clock.md), for an actor that came back from a snapshot: its monotonic time leapt by an hour, and it dropped its entries.

**Cause.** Only a new session took the founder's boot from its node. A restored process worked that out from its old machine's wall clock and its new one's.

**Fix.** It takes that from the welcome of the connection that it adopts, for an image and for a cut alike. An earlier release's snapshot runs its own code, and is not helped.

**Test.** `clocks/snapshot_takes_a_wrong_wall_clock.py`.
