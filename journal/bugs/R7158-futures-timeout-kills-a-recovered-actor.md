# R7158: futures timeout kills a recovered actor

**Found by** a tester of 0.3.0. LOST actor; one death. An actor gathers what its thread pool has finished by a deadline, with `as_completed(timeout=)`. With `--map` it uses `Executor.map(timeout=)`. Once a deadline has passed, its recovery ends in `ActorDiedError`: "waited where it had not before". Right: it goes on with its state.

**Cause.** Both go by `time.monotonic` in concurrent/futures/_base.py, which is the standard library's and so is not recorded (effects/clocks.py:71). replay/completions.py:75 leaves threads with turns alone, and concurrency/blocking.py:39 gives the recorded clock only to `threading` and `queue`. A replay skips the wait that had timed out, finds time left, and waits again. A submitted script has the same code.

**Fix.** `concurrent.futures` has the clock that runs only in waits, as `threading` and `queue` do. Any other reading of the present that the standard library makes for the program, in a turn, is an escape. See [the decision](../escapes-by-default.md).

**Test.** `tests/bugs/concurrency/futures_timeout_kills_a_recovered_actor.py`.
