# G159: an `Executor`'s waiting calls were made again

**How it showed.** After one death a task had applied 18 calls for 10, in silence. An actor died if it left calls waiting from one method to the next, or had polled a `Pool`'s result that has a callback.
So did one that had cancelled some calls, as `map` does after an error. That last was found by its author, while fixing [G155](G155-joblib-in-a-replay.md).

**Found by** a tester of the Python API.

**Cause.** A call that had waited for a place was submitted by the futures' thread, as part of no step.

**Fix.** Each call is a branch of the step that asked for it, and whether it was made or cancelled is recorded. An actor that uses an executor outside `with` [takes turns](../../docs/threads.md), as it would for a pool of threads.
The answers of `ready` are recorded.

**Test.** `tests/bugs/extras/executor_repeats_its_calls.py`.

**Cost.** Such an actor has no savepoints in the middle of a call. Not measured.
