# R278: one finalizer's call made every later call of its actor wait for a checkpoint

**How it showed.** With no fault, calls took about 80 ms and not 1, for the rest of the actor's life.

**Found by** programs written to test the fix for [R116](R116-finalizer-calls-in-another-method.md), which had caused it.

**Cause.** That fix lets no finished call be replayed, since the collector might run in it.

**Still open.** `tests/bugs/concurrency/finalizers_call_slows_every_later_one.py` shows it.

**A failed attempt.** Only a call in which the collector had made one was checkpointed, and a plain actor's collector was held while finished calls were replayed. Its calls took 0.3 ms.
But programs written to test the last fixes showed that such a replay kept all its garbage: 2 GB for an actor of 48 MB. That could kill every replay, so it was undone.
