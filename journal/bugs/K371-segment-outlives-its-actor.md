# K371: a segment of shared memory outlives the actor that made it

**How it showed.** An actor had made a `SharedMemory` with a name of its choice. After `ray.kill`, or the end of its last handle, the segment was still there. It keeps its memory, and nobody can create another of that name.

**Found by** a reader of the last fixes.

**Cause.** It has not been traced. Python's resource tracker removes a segment when its maker dies, and does so if the worker alone is killed. Likely the engine ends the tracker with the worker's other children.

**What was left open.** `shared_memory/shared_memory_outlives_its_killed_actor.py` shows it. No fix has been tried. Call `unlink` before the actor ends.

**Fix.** It was as guessed. The node now spares the tracker, which removes the segment and ends.
