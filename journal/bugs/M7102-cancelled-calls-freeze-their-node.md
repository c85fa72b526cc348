# M7102: cancelled calls freeze their node

**Found by** a tester of 0.3.0. A broken promise, with no fault: cancelling a long queue of actor calls freezes the actor's whole node. A task has queued 60,000 calls for a slow actor, and is cancelled. Another actor on that node then answers nothing for tens of seconds, and the node is not declared dead, so nothing moves. The time grows as the square of the queue. A loop of `ray.cancel` over the calls' refs does the same. `ray.kill` (the control) fails the same calls in about a second.

**Cause, from reading.** `store/tables/cancel.rs:57` finds each call by a walk over all of the actor's steps, from the last. Thousands of such records are applied in one turn of the node's loop. `CallQueues::unsent_mut` (`call_queues.rs:56`) is the same walk for calls that still wait for an argument.

**Fix.** None yet. The tester proposed: index an actor's open steps by their IDs, and bound the messages that one turn applies.

**Test.** `tests/bugs/steps/cancelled_calls_freeze_their_node.py`.
