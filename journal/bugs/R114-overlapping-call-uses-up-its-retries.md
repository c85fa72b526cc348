# R114: an actor died for good when an overlapping call used up its retries

**How it showed.** An async actor's call counted itself and waited, and another call's reply showed the count. The first then crashed too often, or had `max_task_retries=0`.
Its error said that the actor went on as if it had not been called. The replay left it out, the other's reply differed, and the actor was ended.

**Found by** a tester of the core's promises.

**Cause.** A call that has used up its retries is skipped, whoever has seen what it did.

**Fix.** If an async actor's worker was killed, and a later call had been answered, the call is not skipped (`must_be_cut_short`). It is replayed as far as its turns go, and cancelled there, so its `finally` runs and its locks are freed.
Its caller then gets the same exception, with other words. If the worker dies again first, that uses no restart, and the call is skipped after all.

While a replay lacks a call, a difference does not end the actor. It goes on with a warning, unless it has `on_divergence="fail"` (`Job::lacks_a_call`).

**Tests.** `tests/bugs/retries/killed_call_is_replayed_as_far_as_it_was_seen.py` and `overlapping_call_uses_up_its_retries.py`.
Twenty kills amid calls that slept, held a lock, awaited a ref or yielded gave no number twice.

**Cost.** None for a call. The error waits for the replay. Until its next checkpoint an actor that lacks a call also goes on if it differs for another reason. The formats changed.

**Still open.** In the other cases its state disagrees with the replies that had shown that call: `tests/bugs/retries/replies_have_shown_a_call_that_is_left_out.py`. None of these has been tried.

- A thread cannot be cancelled.
- A call that ended its own process would do so again in its last turn, though it has no retries.
- The log does not say whether an earlier call was answered before this one began, or after.
- `kill` with `no_restart=False` fails its calls at once.
