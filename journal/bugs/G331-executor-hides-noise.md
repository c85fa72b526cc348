# G331: an actor that had used an `Executor` was not saved after noise

**How it showed.** A plain actor used an `Executor` outside `with`. A later method drew entropy in native code. After its node's death the actor was dead.

**Found by** programs written to test recent fixes to the Python API.

**Cause.** A fix for [G159](G159-executor-repeats-calls.md) had such an actor take turns for the rest of its life. One that does is saved after [noise](R8-actor-dies-of-its-replay.md) only by a pickle, and an `Executor` has none.

**Fix.** That part was undone. An executor no longer makes an actor take turns.

**Test.** `tests/bugs/libraries/executor_hides_noise.py`.

**Cost.** An actor that leaves calls waiting from one method to the next may die in its replay, as it did before. That is open under G159.
