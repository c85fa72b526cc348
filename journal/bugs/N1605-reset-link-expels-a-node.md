# N1605: one link that resets connections gets a node declared dead, over and over

**Found by** the tester of partitions. The cause is from reading.

**How it showed.** A firewall between the leader and one node answered with resets. That node was declared dead 30 times in 42 s.

**Cause.** `FailureProbe::handle_refused` convicts a suspect on the leader's own refused dial, and asks no go-between. The go-betweens then admit it again.

**Still open.** No fix has been tried. A refusal should count only once the go-betweens have met one too.

**Test.** `tests/bugs/partitions/rejecting_link_expels_node_for_ever.py`.
