# G159: an `Executor`'s waiting calls were made again

**How it showed.** After one death a task had applied 18 calls for 10, in silence. An actor died if it left calls waiting from one method to the next, or had polled a `Pool`'s result that has a callback.
So did one that had cancelled some calls, as `map` does after an error. That last was found while fixing [G155](G155-joblib-in-a-replay.md).

**Found by** programs written to test the Python API.

**Cause.** A call that had waited for a place was submitted by the futures' thread, as part of no step.

**Fix.** Each call is a branch of the step that asked for it, and whether it was made or cancelled is recorded. In an actor that [takes turns](../../docs/replay.md#threads-and-coroutines), the order of those is recorded instead.
The answers of `ready` are recorded.

**Test.** `tests/bugs/libraries/executor_repeats_its_calls.py`.

**Cost.** A record for each call. Not measured.

**Later.** A plain actor still died in its replay if a method returned while calls waited for a place (`executor_leaves_calls_waiting.py`). From then on it now has [cuts](../state-with-outputs.md), unless [no cut can be had](R540-no-cut-can-be-had.md).
To have an actor take turns once it uses an executor outside `with` was tried, and saved such an actor, unless it had entered the executor by an `ExitStack`, as programs written to test recent fixes found. It was undone, since [other actors died of it](G331-executor-hides-noise.md).
