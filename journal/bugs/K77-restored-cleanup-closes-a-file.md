# K77: a cleanup that came back with a pickle closed another file

**How it showed.** An actor had `weakref.finalize(lease, os.close, number)`. After a restore it dropped the lease, and a file that it had just opened was closed.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [A pickle now holds such cleanups](K4-pickle-is-trusted.md), but not the descriptor. One that is also in an attribute is noticed, and the actor then has images.

**Fix.** A cleanup that is `os.close`, or a partial of it, is left out (`_worker/checkpoints/cleanups.py`). An actor has no pickle while any other has the number of a descriptor that was opened since it began, in its arguments, its closure or its
defaults. It has an image then, or keeps its calls. A number that the cleanup reaches only through a global or another object is not seen, and stays among K4's limits.

**Tests.** `restored_cleanup_closes_anothers_file.py` and `own_cleanup_closes_anothers_file.py`.

**Cost.** A cleanup's number that only happens to be a descriptor's has the same effect, [unless a file object owns that](K256-number-in-a-cleanup.md).
