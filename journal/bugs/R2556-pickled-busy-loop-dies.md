# R2556: an async actor died in its replay, on Python 3.14

**Found by** CI, twice, on Python 3.14.8 and a crowded machine.

**How it showed.** In `test_each_call_of_a_polling_coroutine_takes_effect_once[False-pickle]` the actor lost its node and then its worker. Its replay "went another way than before", and it died.

**Cause.** A loop's record rests on this: the outcome of a ref or of a thread reaches it by `call_soon_threadsafe`. Late releases of Python 3.14 skip that on the loop's own thread.
So if the thread was held up between asking for a value and wrapping its future, and the value came meanwhile, the `await` did not suspend. In the replay it did.
A task's own loop had the same gap. The test's actors with pickles showed it, since the others have cuts.

**Fix** (`replay/wakeups.py`). A worker's `wrap_future` always posts, as every earlier Python's does. It runs asyncio's own code, which is told that no loop is running.

**Not chosen.** Hiding the running loop only while the future is wrapped leaves a second race: a cancellation posts the outcome if the value has come, and otherwise does not.

**Wrong guesses.** A piece of the record that arrives after its worker's death, and the pickle's attempts.

**Test.** `test_a_value_that_came_before_it_was_awaited_may_come_later_in_a_replay` gives CI's very words on 3.14.8 without the fix.

## Two failures that were not reproduced

One run of CI failed this test's `[True-pickle]` on one of Python 3.10 and 3.14, and `test_calls_that_race_within_a_task…[from_coroutines]` on the other. Their output was not kept. This cause fits either on 3.14, and neither on 3.10.
On two or three crowded cores, 3.10 passed over 500 runs of the two, 200 of them with threads that switch every 20 µs. 3.14 without the fix passed 120, so the race is rare.
[K2901](K2901-locals-were-unbound.md)'s fix was suspected for `from_coroutines`. It acts only after `locals_of` has been called, which only an actor's turns and pickles do, and that test runs a task.

CI also failed one of K54's programs once, and did not say which. All eight behaved as marked in eight runs each, on four crowded cores. That cause is not known.
