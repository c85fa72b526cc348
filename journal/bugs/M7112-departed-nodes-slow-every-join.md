# M7112: departed nodes slow every join

**Found by** a tester of 0.3.0. Spot machines come and go, ten at a time, each with a new ID, as under `upwell slurm --join`. Every one leaves its empty shard for good, even after `upwell forget --all`, so each join costs more than the last. Right: the cost follows the living nodes. The control brings the same IDs back.

**Cause, from reading.** Nothing takes a shard out of the view (`crates/coordinator/src/coordinator.rs:226` forgets only the member), and each new node is sent all of it.

**Fix.** None yet.

**Test.** `tests/bugs/membership/departed_nodes_slow_every_join.py`.
