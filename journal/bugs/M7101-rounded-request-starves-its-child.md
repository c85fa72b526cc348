# M7101: rounded request starves its child

**Found by** a tester of 0.3.0. HANG, with no warning. It takes no fault: over eight queued tasks that each ask for another amount of a resource. By the code, `memory` counts too. Seen: a node has 100 slots. Each of 16 tasks asks for 51 to 66 of them, so they run one at a time, and each waits for a child that asks for the rest. No task ever ends. The first holds 51, `available_resources` shows 49, and its child "is queued until {CPU: 1, slots: 49} is free". Right: all end, as they do when there are only six (the control).

**Cause, from reading.** `Local::rounded` (scheduler/src/local/rounding.rs) rounds a request up by up to a sixteenth once eight queues differ only in their amounts. The child then needs 50, and `surrender_overstated` looks only at what actors hold. That is from reading.

**Fix.** None yet. The tester proposed: use the rounded shape only to group queues, and test and take the task's own amounts as it starts.

**Test.** `tests/bugs/scheduling/rounded_request_starves_its_child.py`.
