# R1717: `uuid1` shifts a seeded generator

**Found by** the tester of the fixes to plain use.

**Cause.** A worker does without libuuid, so that `uuid1` is recorded. Python then draws from the global generator.

**Fix.** Where plain Python would have used libuuid, the clock sequence is an input of its own. A replay that finds none, and still has logged calls or changes ahead, is of an older release, and draws as that did. No test has such a history.

`uuid1` also moves its time past the last that it has given, so a replay on a used worker gave another ID. Each task now begins without that.

**Test.** `tests/bugs/randomness/uuid1_shifts_a_seeded_generator.py`, and `randomness/uuid1_is_replayed_after_a_later_one.py`.
