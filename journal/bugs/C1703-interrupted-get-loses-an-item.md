# C1703: an interrupted `Queue.get` lost its item

**Found by** the tester of the clients.

**How it showed.** An alarm came while a node's death delayed the save of the call. And the items of an interrupted `get_nowait_batch` went back in reverse.

**Cause.** The call took effect, but its reader never had the ref by which to give the item back.

**Fix.** It is made in a `batch()`, so the reader has the ref before it waits.

**Tests.** `tests/bugs/libraries/queue_loses_item_of_interrupted_get.py`, `tests/test_queue.py`.

**Limits.** As with Python's own queue, an exception that comes in the few instructions round a wait can still lose the item.
