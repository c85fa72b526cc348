# S7204: a cancellation overtook its call, and was dropped

**Found by** a tester. WRONG, silently, with one death. `cancel` had returned, and the call began five seconds later and took effect.

**Cause.** Calls have turns, so that they keep their order when the route to their actor changes. A cancellation had none. It took the new route, found no such call, and was dropped.

**Fix.** It carries its sender's next turn (`ActorMessage::CancelBefore`), and is kept until the actor has had every call before that.

**Test.** `tests/bugs/steps/cancel_overtakes_its_call.py`.
