# R7165: callback from another group is lost

**Found by** a tester of 0.3.0. LOST callback, and so a HANG; no fault. An async actor batches requests on its default loop. Calls in two concurrency groups each make a future, and hand it over by `loop.call_soon_threadsafe(queue.put_nowait, future)`. Some callbacks never run, so their calls are never answered. Right: all are. With `--control` the future is handed over inside a tuple.

**Cause.** A callback whose first argument is a future is named by that one's number (concurrency/eventloop.py:148-152). Each loop numbers its own futures, so two loops give one name, and the second overwrites the first in `Mailbox._callbacks` (concurrency/mail.py:80).

**Fix.** A callback is named by a future only if that belongs to the loop which is called. Any other is named by the thread that posts it.

**Test.** `tests/bugs/concurrency/callback_from_another_group_is_lost.py`.
