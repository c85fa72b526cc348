# R278: one finalizer's call made every later call of its actor wait for a checkpoint

**How it showed.** With no fault, calls took about 80 ms and not 1, for the rest of the actor's life.

**Found by** a tester of the fix for [R116](R116-finalizer-calls-in-another-method.md), which had caused it.

**Cause.** That fix let no finished call be replayed, since the collector might run in it.

**Fix.** Only a call in which the collector made one is checkpointed. From then on a plain actor's collector is held while finished calls are replayed. Its calls took 0.3 ms.

**Test.** `tests/bugs/reruns/finalizers_call_slows_every_later_one.py`.

**Cost.** Such a replay keeps its cyclic garbage until it is over. An actor with threads or coroutines, whose collector cannot be held, still tries a checkpoint with each reply.
