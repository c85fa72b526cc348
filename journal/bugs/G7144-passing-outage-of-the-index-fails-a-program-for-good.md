# G7144: passing outage of the index fails a program for good

**Found by** a tester of 0.3.0. ERROR in place of a result. One ordinary fault: the package index is down for a moment. A task with `pip` packages is submitted while the index answers 503, and raises. The index is then back, but every later task of that program with those packages raises the same error at once. Right: at least the later ones run. journal/environments.md admits it (b36). The known issues do not list it. The control's index is always up.

**Cause, from reading.** The lock is a task's result, a failure is such a value too, and a program keeps the first.

**Fix.** Whoever submits work looks at its lock until that is made. If it has failed, work that comes 5 s after its beginning gets a new attempt. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/passing_outage_of_the_index_fails_a_program_for_good.py`.
