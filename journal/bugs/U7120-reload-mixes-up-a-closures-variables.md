# U7120: reload mixes up a closures variables

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. An actor holds a reward function that `make(bonus, scale, weight)` has returned. While the job is paused, `step * scale + bonus` is edited to `step * scale + weight`. After `upwell resume --reload`, `scale` has the value of `bonus`, and `weight` that of `scale`. So step 3 gives 3 * 1 + 10, where the old code gives 31 and the new 530. It should give 530, or the reload should be refused. With `--control` the edit keeps the same variables, and is right.

**Cause.** Python compares only the number of a closure's variables, and inner functions were left out of the check.

**Fix.** A function takes new code only with the same variables in the same order. Otherwise the edit is refused, unless that function cannot outlast the call that makes it.

**Test.** `tests/bugs/mending/reload_mixes_up_a_closures_variables.py`.
