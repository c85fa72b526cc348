# K256: a small number in a cleanup stopped an actor's pickles

**How it showed.** An actor had a log open as descriptor 3, and `atexit.register(report, top=3)`. It had no pickle, and was replayed from its constructor.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** The fix of [K77](K77-restored-cleanup-closes-a-file.md) took any number in a cleanup for a descriptor, if one was open under it.

**Fix.** Not if a file object owns that one, since the object closes it (`_worker/checkpoints/cleanups.py`).

**Test.** `number_in_a_cleanup_stops_pickles.py`.

**Cost.** A cleanup that was given such a file's `fileno()` keeps that bare number in a pickle, as it did before. Give it the file. The number of a socket or of a bare descriptor [may still stop pickles](K311-librarys-descriptor-stopped-pickles.md).
