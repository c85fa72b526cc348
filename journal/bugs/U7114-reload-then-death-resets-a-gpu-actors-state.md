# U7114: reload then death resets a gpu actors state

**Found by** a tester of 0.3.0. LOST state and a WRONG answer, after one ordinary fault. A paused job is mended by an edit that adds a list, in which the learner keeps its recent losses. The learner has a GPU, so it is saved by pickles. Three calls later its node dies. Seen: the list is empty again, with no warning. That is so for a module's global and for a class attribute, which is what `--reload` advises in place of an edit to a constructor. Right: it has all six items, as it does in an actor that is saved by snapshots. The control kills nothing.

**Cause.** That of U7113: the edit's `RECENT = []` ran after the pickle had put the list back.

**Fix.** That of U7113.

**Test.** `tests/bugs/mending/reload_then_death_resets_a_gpu_actors_state.py`.
