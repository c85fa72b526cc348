# M7111: waiting groups are quadratic

**Found by** a tester of 0.3.0. A broken promise, with no fault: each placement group that ends costs time for every group that is waiting. A sweep asks for 3,000 one-core groups at once, on six cores, and then removes them. That takes the nodes 15 to 21 ms of processor time for each group. Asked for a hundred at a time (the control), each takes 3 to 7. With 10,000 waiting, to remove one and have the next ready took 144 ms, where it took 9 ms with 300 (measured once).

**Cause.** Each removal began a survey, which arranged every waiting group afresh.

**Fix.** A survey passes over a group like one that has found no room in it, unless it is that group's turn to save up. The next survey waits 10 µs for each waiting group.

**Cost.** With 3,000 waiting, room that comes free is used up to 30 ms later.

**Test.** `tests/bugs/scheduling/waiting_groups_are_quadratic.py`.
