# R7506: a crashing call took a racy actor with it

**Found by** `python -m chaos.threads --crash`. It is a part of [R540](R540-no-cut-can-be-had.md).

**Cause.** One call's reply came with an output snapshot that had found another call on its way to a crash. The second crash dropped the chain, so that a replay could leave that call out. But the actor had snapshots because no replay repeats it. So it died.

**Fix.** The chain of an actor whose calls overlap is put in reserve instead. It is replayed as before. If that differs, it goes back to the snapshot until the call has used up its retries, and the call is then [unwound](../unwinding.md) there. Older logs keep the old rule.

**Left.** In programs chosen to meet this, the actor died in 1 of 80, where it had in 7. That one's cause was not traced. The likely one is a crash so soon after the snapshot that it comes ahead of the exception in all three workers.

**Test.** `tests/bugs/concurrency/crashing_call_takes_a_racy_actor_with_it.py`.
