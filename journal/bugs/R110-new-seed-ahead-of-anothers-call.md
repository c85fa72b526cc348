# R110: an async actor was given a new seed ahead of a call that rested on the old one

**How it showed.** In the last turn of its loop one call drew a number and waited. Another then drew, and sent its number to a second actor. In the replay it sent another number.
If that was a call, its reply and the second actor disagreed, with a warning. If it was a task of the actor's own, the actor was ended.

**Found by** a second reading of the fix for R75.

**Cause.** As in [R75](R75-fresh-seed-in-the-last-turn.md). That fix waited for answered calls only.

**Fix.** A call on an actor's loop records that it drew without a new seed, and its replay does the same (`_worker/randomness/streams.py`). That is logged ahead of any output of the actor.

**Test.** `tests/bugs/randomness/unanswered_call_draws_ahead_of_anothers_call.py`.

**Cost.** An empty entry for each such call that draws. Not measured.
