# U6: one broken link and one restart stopped a cluster of three

**How it showed.** Two nodes could not reach each other, and the third restarted. Nothing was answered again.

**Found by** the audit of `d39d859`.

**Cause.** The two that had seats could elect nobody, yet counted as a majority, so no recovery began.

**Fix.** That of [A3](A3-four-of-five.md). All three are stranded, and the one that reaches both others convenes and then leads.

**Tests.** `partitions/broken_link_and_restart_stop_cluster.py`, and `no_broken_link_stops_a_recovery` in the coordinator.

**Cost.** The cluster waits out one election and the failure timeout first, about 3 s (not measured).

**It came back if one of the two led.** The program once got no answer, at `632c86f` on an overloaded machine, and kept no logs. In it the third node leads, unless a pause has cost it its office. If one of the others leads, it
finds the third dead, and proposes a council of the two that are left. That cannot be committed, but it is on the leader's disk. So the recovery must decide it, and the new council can elect nobody and
admit nobody. The same came of a link that broke while the third was down. We cannot show that this was that run's cause, but it gives the same silence, every time.

One of two voters that has been without a leader for the failure timeout now also sends the council's messages through whichever node it has lately heard (`coordinator/src/relay.rs`). So the two elect a leader, who seats the third.
The tests are `partitions/broken_link_stops_two_voters.py` and, in the coordinator, `a_third_node_that_returns_joins_two_voters…` and `three_nodes_settle_after_any_faults…`. There is a new message, and no cost while there is a leader.

**Not taken.** To propose only councils whose voters the leader can reach would not help where the link breaks later.

**A first attempt** left 11 seeds of 2,000 stuck. A voter that was behind asked the origin of a relayed message for news, which it could not reach. And only a node that was joining
would relay, though a recovery may leave the third a member without a seat.
