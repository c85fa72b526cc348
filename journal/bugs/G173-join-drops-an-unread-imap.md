# G173: `Pool.join()` dropped the work of an `imap` that nobody read

**How it showed.** `imap_unordered`, `close` and `join` ran one call of ten, in silence. Python's own pool runs them all.

**Found by** programs written to test the Python API.

**Cause.** A chunk was submitted only when the reader had taken another.

**What stayed open.** `tests/bugs/libraries/join_drops_an_unread_imap.py`. To have `join` submit the rest cured that, and was undone: it made [correct programs hang or raise](G175-join-read-on-in-an-imap.md).
Python's own pool reads the input on a thread, from the start. That has not been tried.

## Fix

A thread reads on in the input once the iterator has been dropped, or the pool is joined (`util/multiprocessing/feeds.py`). Until then the reader asks for each chunk, as before, so a slow one still holds its input back.
The input is never read by `join` itself or under the pool's lock, which is what G175 was. What it raises goes to the reader, if there is one.

A thread from the start, as in Python, was not built: it would give every task that uses `imap` a second thread to replay, and fill the store ahead of a slow reader.

**Tests.** That program, the three of G175, `replay_of_a_task_that_left_an_imap.py`, and two in `tests/test_pools.py`.

**Cost.** An `imap` that is left early now runs to its end unless the pool is terminated, as in Python. So `join` does not return after an endless one.
