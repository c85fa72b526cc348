# U7120: reload mixes up a closures variables

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. An actor holds a reward function that `make(bonus, scale, weight)` has returned. While the job is paused, `step * scale + bonus` is edited to `step * scale + weight`. After `upwell resume --reload`, `scale` has the value of `bonus`, and `weight` that of `scale`. So step 3 gives 3 * 1 + 10, where the old code gives 31 and the new 530. It should give 530, or the reload should be refused. With `--control` the edit keeps the same variables, and is right.

**Cause, from reading.** `EditedFile.apply` (python/upwell/_worker/steps/edited_file.py:59) gives the function new code and keeps its cells, which go by position. Python checks only their number. So does `_of_code` (_commands/carrying_over.py), which leaves inner functions out.

**Fix.** None yet. The tester proposed: compare the names in `co_freevars`, and refuse if they differ.

**Test.** `tests/bugs/mending/reload_mixes_up_a_closures_variables.py`.
