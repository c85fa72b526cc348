# K370: a restore overwrote somebody else's segment of shared memory

**How it showed.** By an actor's restore, another segment had the name of its own. That was overwritten and cut short, and removed at the actor's next death. Nothing was said.

**Found by** a reader of the last fixes.

**Cause.** The fix of [K140](K140-own-shared-memory.md) wrote to whatever had the name, if that had another size or this was another machine.

**Fix.** A restore writes only to a segment that it has created itself. If the name is taken, the actor's gets a new one, with a warning (`_worker/checkpoints/segments.py`).

**Test.** `shared_memory/restore_overwrites_anothers_shared_memory.py`. It has a segment of another size. Another machine was not tried.

**Cost.** None with no failure. Whoever opens the old name finds the other segment, even if that is only what the actor had left on this machine before. One of the same size on the same machine is still taken for the actor's own.

**What was left open.** This fix brought a lesser bug, which programs written to test it found. A segment that the lost call had just made anew, with another size, is taken for somebody else's, and the call's second run raises `FileExistsError`
(`shared_memory/resized_segment_is_taken_for_anothers.py`). The fix is kept, since the old bug destroyed others' data. No other has been tried.

**The later fix.** A segment has its maker's mark, so one that a lost attempt made is known, and is replaced.
