# F2108: a worker crashed in a native write once it had made a subinterpreter

**Found by** the review of the worker's design.

**Cause.** `PyGILState_Check` is then always true, so the engine gave up a GIL that the thread did not have.

**Fix.** All three places compare the thread's state with the current one.

**Test.** `concurrency/subinterpreter_confuses_the_gil.py`.
