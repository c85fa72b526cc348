# S7215: stopping nodes one by one leaves the votes on spot machines

**Found by** the tester of [S7209's fix](S7209-stopping-every-node-leaves-all-on-spot.md). LOST: each node is sent SIGTERM, 2.5 s apart and the steady ones first. The spot machines are given back, and the three steady ones cannot go on, though their disks are whole.

**Cause.** The second and third steady nodes exit with no handover. To the rest those are deaths, and within two seconds the coordinator gives their votes to spot nodes.

**Still open.** No fix has been tried. A steady node that is down would have to keep its vote, until it is forgotten, wherever spot nodes would otherwise have a majority. Today the coordinator gives votes only to the living, and its checks rest on that.
To signal all nodes at once is right, and so is a power cut.

**Test.** `tests/bugs/membership/stopping_nodes_one_by_one_leaves_a_vote_on_spot.py`.
