# F7419: a snapshot amid a replay carried later files

**Found by** the random programs of files, once in 120 with a power cut. A copy had what its source was given only later.

**Cause.** A replay on the same disk passes over its changes, so the files are ahead of it. A checkpoint between two replayed calls carried them as they were. On another disk the rest of the calls then made their changes again, on top.

**Fix.** An actor whose checkpoint would carry such files takes none until it has had a new call (`own_files.may_be_ahead`).

**Cost.** A long replay of such an actor makes no lasting progress, and one that stays idle keeps its calls in the log. The node knows whether any remain to be replayed, and could say so in its order.

**Test.** `tests/bugs/disks/snapshot_amid_a_replay_carries_later_files.py`.
