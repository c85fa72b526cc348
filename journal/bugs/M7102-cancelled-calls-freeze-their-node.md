# M7102: cancelled calls freeze their node

**Found by** a tester of 0.3.0. A broken promise, with no fault: cancelling a long queue of actor calls freezes the actor's whole node. A task has queued 60,000 calls for a slow actor, and is cancelled. Another actor on that node then answers nothing for tens of seconds, and the node is not declared dead, so nothing moves. The time grows as the square of the queue. A loop of `ray.cancel` over the calls' refs does the same. `ray.kill` (the control) fails the same calls in about a second.

**Cause.** Each cancelled call was found by a walk over its actor's steps, or over its caller's queue.

**Fix.** A queue of more than 64 has an index by ID, which is made when it is first asked and is never stored.

**Test.** `tests/bugs/steps/cancelled_calls_freeze_their_node.py`.
