# S7209: stopping every node left the cluster on spot machines

**Found by** a tester. LOST. Each node was sent SIGTERM, the steady ones first. They handed their votes and copies to the spot machines, which were then given back.

**Cause.** A drain asked only whether enough machines were left.

**Fix.** Where there are spot machines, a steady node hands over only while two other steady machines are left. Otherwise it waits, as when too few are left, and exits with its disk whole.

**Left.** Steady nodes that end seconds apart count as deaths, and are replaced by what there is ([S7215](S7215-stopping-nodes-one-by-one-leaves-the-votes-on-spot.md)).

**Test.** `tests/bugs/membership/stopping_every_node_leaves_all_on_spot.py`.
