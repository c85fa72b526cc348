# U7113: reload then death kills a gpu actor

**Found by** a tester of 0.3.0. LOST actor, after one ordinary fault. A paused job is mended by a new plain function in the learner's file, which the learner calls. The learner has a GPU, so it is saved by pickles. Three calls later its node dies. Seen: `ActorDiedError: its checkpoint could not be restored: KeyError: 'clip'`. The weights are gone for good. So it is if the learner keeps an instance of a new class. Right: it goes on, as an actor that is saved by snapshots does. The control kills nothing.

**Cause.** A pickle was loaded into the code as it was submitted, and the edits were taken only at the next call.

**Fix.** A pickle says how many answers its actor had heeded, and those edits are taken before its code is loaded. One of 0.3.0 does not say, and is restored as it was.

**Test.** `tests/bugs/mending/reload_then_death_kills_a_gpu_actor.py`.
