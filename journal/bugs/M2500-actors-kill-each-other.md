# M2500: after a death, actors killed each other for memory, and lost calls

**Found by** the tester of the core.

**How it showed.** Three machines each had an actor of over half its memory, and one was down for a minute. Its actor was put beside another, and they killed each other 50 to 120 times. Saved calls raised `CallCrashedError`, and an actor with `max_restarts=3` died for good.

**Cause.** Only tasks counted as rivals for memory, so each kill was blamed on its victim. An idle actor never even moved.

**Fix.** A kill beside other large actors is free while the victim has machines left to try, or one is down. It pauses, and moves to the next. Its pause doubles from a second to five minutes, so that the others get their calls done. A node that joins ends it, and gets the actor.

**Test.** `memory/lost_machine_ends_an_actor_by_memory.py`. The tester's program with calls then had ten kills, and every answer right (*measured* once).

**Cost.** A call that would fit no machine is retried, with a warning, for as long as it has large neighbours and a dead machine is not forgotten.
Kills still count if the kernel does not confirm them, and for actors with `max_restarts=0` or `recovery="restart"`.
