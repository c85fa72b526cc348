# R113: an actor's thread was given another ref's error in its replay

**How it showed.** The thread did `get` of two refs that both failed, the second first. The replay found both finished and was given the first's error, and the actor was ended.

**Found by** programs written to test the core's promises.

**Cause.** The node records that choice for a step, and not for an actor's background. The turns noted only whether a `get` was late.

**Fix.** They also note whose error it was, and a replay asks for that ref alone (`_worker/overlap/requests.py`).

**Test.** `tests/bugs/concurrency/thread_is_given_another_of_two_errors.py`.

**Cost.** Such a `get` that fails early reads the ready refs up to the first error. Not measured.
