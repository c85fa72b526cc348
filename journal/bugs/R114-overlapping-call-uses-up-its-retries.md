# R114: an actor died for good when an overlapping call used up its retries

**How it showed.** An async actor's call counted itself and waited, and another call's reply showed the count. The first then crashed too often, or had `max_task_retries=0`.
Its error said that the actor went on as if it had not been called. The replay left it out, the other's reply differed, and the actor was ended.

**Found by** programs written to test the core's promises.

**Cause.** A call that has used up its retries is skipped, whoever has seen what it did.

**Fix.** While a replay lacks such a call, a difference does not end the actor. It goes on with a warning, unless it has `on_divergence="fail"` (`Job::lacks_a_call`).

**Test.** `tests/bugs/concurrency/overlapping_call_uses_up_its_retries.py`.

**Cost.** None for a call. Until its next checkpoint such an actor also goes on if it differs for another reason. The formats changed.

**What stayed open.** Its state then disagrees with the replies that had shown that call: `tests/bugs/steps/replies_have_shown_a_call_that_is_left_out.py` for threads, and `killed_call_is_replayed_as_far_as_it_was_seen.py` for coroutines.

**Tried.** If an async actor's worker was killed and a later call had been answered, the call was replayed as far as its turns went, and cancelled there. Twenty kills amid calls that slept, held a lock, awaited a ref or yielded then gave no number twice.
But it caused [R284](R284-killed-call-was-cancelled-in-its-replay.md), and was undone. The call would have to end without cancelling what it awaits, and before its last turn. Nothing was tried for threads, which cannot be cancelled.

To bring the failed call back with its actor's [cut](../state-with-outputs.md), and cancel it there, made both programs right. It brought R284 back in the same two ways, and was undone too.

`test_a_call_that_was_doomed_before_a_cut_fails_alone` meets this now and then: a finished call that had seen the doomed one's event waits for it in the replay, and a new call overtakes it.
It counted 1 for 2 in one run, and that symptom alone is now expected. In 36 runs of the same program the replay's warning came once, and so it did on `889bb94`.

**Last fix.** The call is left out on trial, and [unwound](../unwinding.md) if that replay differs. Both programs are right, and the test of the doomed call forgives nothing any more. `tests/recovery/test_unwinding.py` has threads that
sleep, wait, read, compute or are stuck in native code, and coroutines, each with and without images and through a second death.

**What no system can fix.** Take a call that sets a flag, which a reply shows, and an actor whose own thread ends the process a second after that flag is set. Every state that agrees with the reply dies. So the actor can live or agree, but not both.
After three workers the call is left out, and the actor dies if anything that it has shown then differs. With `on_divergence="warn"` it lives. That was the default at first, but it is a wrong answer where an error can be had.
