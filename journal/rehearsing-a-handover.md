# Rehearsing a handover

**Problem.** A new primary builds its tables from its log, and the shard stands still meanwhile. On a hundred nodes the drivers' shard had hundreds of MB, and took up to 31 s. A rolling restart moved it five times ([M7308](bugs/M7308-drain-stops-a-large-shards-driver.md)).

| Option | Why not |
|---|---|
| Every backup applies every record | It would double or treble each node's memory and work, for a rare event |
| The old primary sends its tables | To decode them is most of the cost |
| The successor tells the primary that it is ready | Exact, and the next step if the allowance proves too short. It needs a message, and a timeout all the same |

None of those was built.

**Decision.** A backup that expects a large shard replays its log on a thread, and then the new records four times a second. It expects one whose primary is draining, if the coordinator would choose it, and its own. At the promotion only the rest is replayed.
A rehearsal is used only if the log still has the entry at which it ended. So one that had applied records which were never saved is thrown away, and a wrong guess costs only time.

The primary allows a second for each 50 MB, and 15 s at most. A drain lasts at least that long. A return waits as long, unless the shard lacks a copy.

The old primary now frees its tables on a thread too. That had taken a second of its loop.

Two million values of 200 bytes, on four nodes that shared four cores of a busy machine. One run each:

| | Before | After |
|---|---|---|
| The driver's longest wait in a drain, s | 2.5 | 0.05 |
| The same as its node returns | 3.4 | 0.11 |
| The drain takes, s | 3.9 | 12.1 |

**Left.** A death is not foreseen, so its takeover is as long as it was. In a cluster with as many machines as copies, a return gets no allowance.
