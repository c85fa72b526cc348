# M7101: rounded request starves its child

**Found by** a tester of 0.3.0. HANG, with no warning. It takes no fault: over eight queued tasks that each ask for another amount of a resource. By the code, `memory` counts too. Seen: a node has 100 slots. Each of 16 tasks asks for 51 to 66 of them, so they run one at a time, and each waits for a child that asks for the rest. No task ever ends. The first holds 51, `available_resources` shows 49, and its child "is queued until {CPU: 1, slots: 49} is free". Right: all end, as they do when there are only six (the control).

**Cause.** A task held its rounded amounts, and waited for them too. So the parent held more than it asked for, and the child waited for more than was left.

**Fix.** A task takes its own amounts as it starts. A request is not rounded beyond what is free, and a queue that has stalled for half a second is placed again if one of its tasks might fit.

**Test.** `tests/bugs/scheduling/rounded_request_starves_its_child.py`.
