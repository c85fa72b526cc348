# U6: one broken link and one restart stopped a cluster of three

**How it showed.** Two nodes could not reach each other, and the third restarted. Nothing was answered again.

**Cause.** The two that had seats could elect nobody, yet counted as a majority, so no recovery began.

**Fix.** That of [A3](A3-four-of-five.md). All three are stranded, and the one that reaches both others convenes and then leads.

**Tests.** `durability/broken_link_and_restart_stop_cluster.py`, and `no_broken_link_stops_a_recovery` in the coordinator.

**Cost.** The cluster waits out one election and the failure timeout first, about 3 s (not measured).
