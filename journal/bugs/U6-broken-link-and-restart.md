# U6: one broken link and one restart stopped a cluster of three

**How it showed.** Two nodes could not reach each other, and the third restarted. Nothing was answered again.

**Cause.** The two that had seats could elect nobody, yet counted as a majority, so no recovery began.

**Fix.** That of [A3](A3-four-of-five.md). All three are stranded, and the one that reaches both others convenes and then leads.

**Tests.** `durability/broken_link_and_restart_stop_cluster.py`, and `no_broken_link_stops_a_recovery` in the coordinator.

**Seen once since.** At `632c86f`, on an overloaded machine, the program got no answer in its 45 s, and kept no logs. The cause is not known. It did not recur in 96 more runs, in 32 with a node paused for up to
3.5 s, or in over 140 restarts one after another. The program now prints its nodes' logs when it fails.

**Cost.** The cluster waits out one election and the failure timeout first, about 3 s (not measured).
