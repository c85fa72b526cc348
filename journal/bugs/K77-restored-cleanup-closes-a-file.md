# K77: a cleanup that came back with a pickle closed another file

**How it showed.** An actor had `weakref.finalize(lease, os.close, number)`. After a restore it dropped the lease, and a file that it had just opened was closed.

**Cause.** [A pickle now holds such cleanups](K4-pickle-is-trusted.md), but not the descriptor. One that is also in an attribute is noticed, and the actor then has images.

**Fix.** A cleanup that is `os.close`, or a partial of it, is left out (`_worker/checkpoints/cleanups.py`). A function of the user's own that closes a bare number cannot be told from any other, and stays among K4's limits.

**Test.** `restored_cleanup_closes_anothers_file.py`.

**Cost.** None.
