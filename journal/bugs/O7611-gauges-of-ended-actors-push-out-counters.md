# O7611: gauges of ended actors push out counters

**Found by** a tester. WRONG counter, in silence, with no fault. A job counts 100 samples at its start, and runs short-lived actors, as a sweep does, that each set one gauge with 50 labels. It has 51 series by its own count. Each actor's now count apart against the shard's 10,000, and stay for good, so the counter is forgotten and begins again. Right: 101. The control has 20 actors.

**Cause.** Since gauges are summed, each actor that ever set one had a series of its own, and those pushed out idle counters.

**Fix.** At a shard's limit the values of ended actors are merged first. If that is not enough, actors' gauges go ahead of anything else. The tester's program dropped its handles, and the script's history kept all 210 actors alive: its counter is now right, and its gauge lacks the 1,000 series beyond the limit. The test ends half of them, and checks both.

**Test.** `tests/bugs/jobs/gauges_of_ended_actors_push_out_counters.py`.
