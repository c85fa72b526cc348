# B5800: a replay cut its last turn short

**How it showed.** A task whose [threads take turns](../task-turns.md) computed for a second, yielded a count, and lost its worker. Its stream then failed, since the replay yielded another count. No release has it.

**Found by** a second reading.

**Cause.** A replay was patient only while its log had another turn. But a yield, a `put` or a print is no point, so it may lie anywhere in the last. A `get` that had kept the other thread waiting returned at once in the replay. That thread wanted a turn, and after 0.2 s the turns ended, ahead of the yield.

**Fix.** A replay's last turn is not ended while the task has anything left to repeat. A print leaves no trace in the log, so that turn has 10 s in any case. It cannot have for ever, since the lost run may have been spinning for another thread.

**Left.** A print that came over 10 s into such a turn may be repeated with other words.

**Tests.** `concurrency/replay_cuts_its_last_turn_short.py`.
