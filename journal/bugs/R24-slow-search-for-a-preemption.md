# R24: a loop of plain Python took 200 times as long in a replay

**How it showed.** An actor had a thread that ticked, and five calls that summed 1.5 million numbers each. They took 0.3 s, and their replay 51 s, which looked like a hang.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replay traces a strand up to the place where it was preempted. It went into Python for every instruction, and hashed the whole stack at every pass.

**Fix.** A position also has the integers of its innermost frame. Before Python 3.12 those and the offset are compared natively, and only a match is looked at further (`crates/python/src/tracing.rs`).

**Test.** `test_the_place_of_a_preemption_is_found_in_a_long_loop_without_a_look_at_each_pass` in `tests/recovery/test_threads.py`.

**Cost.** That recovery now takes 4 s, in one run on Python 3.11. Tracing still slows such a loop six or seven times, and more from 3.12 on, or if it counts only in attributes.
