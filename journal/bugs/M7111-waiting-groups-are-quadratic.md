# M7111: waiting groups are quadratic

**Found by** a tester of 0.3.0. A broken promise, with no fault: each placement group that ends costs time for every group that is waiting. A sweep asks for 3,000 one-core groups at once, on six cores, and then removes them. That takes the nodes 15 to 21 ms of processor time for each group. Asked for a hundred at a time (the control), each takes 3 to 7. With 10,000 waiting, to remove one and have the next ready took 144 ms, where it took 9 ms with 300 (measured once).

**Cause, from reading.** Each removal calls `Planner::hurry` (`node/shard/placement/planner.rs:94`), and the survey that follows tries to arrange every waiting group afresh (`handle_survey`), though all have the same bundles and the first has found no room.

**Fix.** None yet. The tester proposed: skip a group whose bundles have already failed in this survey, and let surveys take only a share of the node's time.

**Test.** `tests/bugs/scheduling/waiting_groups_are_quadratic.py`.
