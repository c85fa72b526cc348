# U7114: reload then death resets a gpu actors state

**Found by** a tester of 0.3.0. LOST state and a WRONG answer, after one ordinary fault. A paused job is mended by an edit that adds a list, in which the learner keeps its recent losses. The learner has a GPU, so it is saved by pickles. Three calls later its node dies. Seen: the list is empty again, with no warning. That is so for a module's global and for a class attribute, which is what `--reload` advises in place of an edit to a constructor. Right: it has all six items, as it does in an actor that is saved by snapshots. The control kills nothing.

**Cause, from reading.** `Mender.heeded` (_worker/steps/mending.py:58) is not in the pickle. So the first call after the restore takes every edit again, and _worker/steps/edited_file.py:75 and :86 run `RECENT = []` over what the pickle has brought back.

**Fix.** None yet. The tester proposed: save `heeded` with the pickle, and take those edits before it is loaded.

**Test.** `tests/bugs/mending/reload_then_death_resets_a_gpu_actors_state.py`.
