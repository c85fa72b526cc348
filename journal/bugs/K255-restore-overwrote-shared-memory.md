# K255: a restore overwrote a segment of shared memory that was still there

**How it showed.** Eight tasks filled an actor's segment. Its worker was killed, and the segment survived. After the restore it held only zeros. Nothing was said.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** The fix of [K140](K140-own-shared-memory.md) always put back the pickle's contents.

**Fix.** It does so only if the segment has gone, or this is another machine. Otherwise that is like any writable map (`_worker/checkpoints/files.py`).

**Test.** `restore_overwrites_live_shared_memory.py`.

**Cost.** A segment of up to 8 MB is copied once more for each call, so that a re-run has a view of it. Not measured. In a larger one, or that of an actor with threads or coroutines, an unanswered call's writes are made twice ([F6](F6-memory-maps.md)).
