# K76: a task waited for ever for a shard that it had removed

**How it showed.** A task read a large shard, made a call while that was open, removed it, and lost its node. No node could restore its savepoint, which "lacks the file".

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [The savepoint ahead of a call](F5-half-live.md) needs each open file of over 64 MB in place, or [a spare](K1-checkpoints-need-files.md) of it. There is none beyond 768 MB, or when the spares have overrun their room.
The reads that the log keeps are far more than a fallback may hold. And a replay from the beginning opened such a file although the log had every read of it, and raised `FileNotFoundError`.

**Fix.** If there is neither a spare nor a fallback, a task is restored without a file that only a `Handle` reads, since the log has what it read next (`_worker/snapshots/substitutes.py`). At the first read that the log lacks it follows
its own renames, or else waits, with a warning, for the file to be put back. A replay from the beginning likewise asks for the file only when it needs it.

**Test.** `task_removes_its_shard.py`. By hand, a task went on when its file had been put back, and one that had no savepoint was replayed.

**Cost.** Such a savepoint reads 132 kB of each large input. A task that does need the file waits on the node that it is on, where it used to try the others for a spare.
What is needed in place by native code, by an actor, or by the savepoint of a long step is as in [K1](K1-checkpoints-need-files.md).
