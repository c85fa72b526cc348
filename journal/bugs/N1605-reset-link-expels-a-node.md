# N1605: one link that resets connections gets a node declared dead, over and over

**Found by** the tester of partitions.

**How it showed.** A firewall between the leader and one node answered with resets. That node was declared dead 30 times in 42 s.

**Cause.** `FailureProbe::handle_refused` convicts a suspect on the leader's own refused dial, and asks no go-between. The go-betweens then admit it again.

**Fix.** A refusal now starts the same detours as silence, at once. Each voter tells the leader of its own refusals, and the suspect is convicted early only when too few voters are left to bring its answer.
That is the very count by which a node is admitted (`go_betweens::are_enough`), so no set of links can make the two disagree. One witness would have been simpler, but two such links would have brought the bug back.

**Cost.** A crash is declared one round trip and one dial later. If go-betweens are silent too, it takes the verdict's 600 ms.

**Test.** `tests/bugs/partitions/rejecting_link_expels_node_for_ever.py`.
