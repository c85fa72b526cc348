# G2: `Queue` gave items to readers that had gone

**How it showed.** A script that was killed in `get()`, and each `asyncio.wait_for(queue.get_async(), t)` that timed out,
swallowed a later item.

**Found by** the audit of `d39d859`.

**Cause.** The call that waited also took, and it stayed open in the actor.

**Fix.** One call waits and another takes, and the same goes for `put`. A reader that is cancelled or interrupted during the take
gives the item back.

**Tests.** `tests/bugs/libraries/queue_gives_item_to_the_dead.py`, `queue_loses_item_to_a_timeout.py`, and
`test_a_read_that_is_cancelled_at_any_moment_loses_nothing`.

**That fix had a bug.** The caller worked out how long it had left to wait by a clock that is not recorded, so the re-run of any task that
gave a timeout differed. The queue's actor now keeps the deadline, and records its clock:
`tests/bugs/libraries/queue_timeout_differs_in_a_rerun.py`.

A thousand waiting readers also filled the actor, so that no `put` got in. It now has no limit on its calls:
`tests/bugs/libraries/queue_is_filled_by_its_readers.py`.

**Cost.** A `get` that has to wait is three calls, and an item wakes every waiting reader, who are not served in order. Not
measured.

**What is left.** A driver that is killed while the reply to its take is on the way loses that item, as it would a moment later.
