# K310: an actor's second death removed its segment of shared memory

**How it showed.** An actor had taken its segment from Python's resource tracker, so that it would outlive it. After two deaths the segment was gone, with what others had written there.

**Found** while checking the fix of [K255](K255-restore-overwrote-shared-memory.md).

**Cause.** A restore gave every segment to the new process's tracker.

**Fix.** It gives only those that it has had to make again (`_worker/checkpoints/segments.py`).

**Test.** `shared_memory/second_death_removes_shared_memory.py`.

**Cost.** A segment that survived only because its tracker was killed too stays until the code unlinks it. The tracker then prints that it did not know the name.
