# R9: an open call or a generator that differed was ended

A method logged its CPU time to another actor, and its own actor died for good at the next recovery. A generator over a set of objects ended after 30 items of 60, in an error.

**Found by** the audit of `d39d859`.

**Cause.** Any difference in an actor's replay was fatal, though nobody had seen the state of a call that was still open. A stream was cut off rather than go on with another run's values.

**Fix.** An open call is treated as a task, by [R2](R2-calls-applied-twice.md), which also makes the set's order repeat. A generator's items are like calls to its reader
from one site: the re-run's are taken for those that were saved, and the driver is warned. `on_divergence="fail"` does as before, and so does declared code.

**Tests.** `tests/bugs/replay/open_call_that_differs_kills_actor.py` and `stream_that_differs_is_cut_off.py`, `tests/test_generators.py`, and the simulator's half-read stream.

Once such a call had finished, its actor died at the next failure, since no replay could agree with both attempts. It is now checkpointed with its reply:
`test_an_open_call_that_has_differed_is_never_replayed`.

**Another order.** If the re-run yielded the same items in another order, some came twice and others never. A job now keeps eight bytes of the digest of each of its
last 4,096 items. The worker holds back what falls in a saved item's place without being one, and yields that when the saved one comes late (`_worker/items.py`).
It gives up if a value recurs, or at 256 MB. The tests are `stream_mixes_two_orders.py` and `test_a_stream_has_each_item_once_in_whatever_order_a_rerun_yields`.

**Other values.** A stream whose values rested on a C library's entropy began with one run's and ended with another's. Such a draw, or an address in an item, is now
[noticed](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed), and a savepoint is kept ahead of the next item. That takes 60 ms for each item that follows a draw. The test is `stream_mixes_two_runs.py`.

A clock that is read in `unrecorded` is covered by [cuts in reserve](../reserve-cuts.md) (`stream_mixes_two_times.py`). A generator that can have none cannot be made whole. The first run's later
items died with it, so the only other choice is to end the stream, which `on_divergence="fail"` does. The chaos checker expects that one check to fail, and only for such a stream.
A savepoint ahead of every item of every generator was tried, and is right where one can be had, but holds them all to ten or twenty items a second.

A generator that may have read a secret now has [sealed cuts](../no-output-without-a-cut.md#secrets), and ends in an error if those are lost. Only `saves=False` or a GPU still lets a stream mix two runs.
