# F4304: an actor's threads that shared an open file doubled lines, and lost others

**Found by** a second reading, nine times of nine with one kill. 0.2.0 has it too.

**Cause.** A replay leaves a write out while the log's total for the file is ahead of its own. Threads' writes overlap, and end in another order than they began, so the totals in their entries were not those of the replay.

**Fix.** Where threads may have raced, a write takes an entry of its own size for itself, and the totals are left out of it. Its bytes are compared in any case (`effects/files/handles.py`).

That left a buffer which threads share, wrong once in three runs: one thread's flush had written another's line, so the other had no entry. A replay that comes to a new write through a file object, where the first attempt had gone on, now turns to its cut. Then 42 runs of 42 were right.
With no cut in reserve it goes on, and the other thread's write is then found to differ.

**Test.** `appends/threads_append_twice.py`.
