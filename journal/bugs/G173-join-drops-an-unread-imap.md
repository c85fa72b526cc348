# G173: `Pool.join()` dropped the work of an `imap` that nobody read

**How it showed.** `imap_unordered`, `close` and `join` ran one call of ten, in silence. Python's own pool runs them all.

**Found by** a tester of the Python API.

**Cause.** A chunk was submitted only when the reader had taken another.

**Still open.** `tests/bugs/extras/join_drops_an_unread_imap.py`. To have `join` submit the rest cured that, and was undone: it made [correct programs hang or raise](G175-join-read-on-in-an-imap.md).
Python's own pool reads the input on a thread, from the start. That has not been tried.
