# M6801: a full node in `tmpfs` takes a minute to refuse a batch of puts

**Open.** No node dies, and nothing is lost.

**Found by** [M1](M1-small-values.md)'s `small_values_kill_a_node_in_tmpfs.py`, which had no room 30 s after it dropped its refs. In eleven more runs, at a load of 60 to 100, room came after 1 to 47 s.

**Cause,** from samples of the node's memory and a reading of `quota.rs`. A put that waits for room has a snapshot of the log made. That takes the heap from about 120 MB to 165 MB for some seconds, and in `tmpfs` the heap counts against the room.
When it falls again a few puts are served. That ends the session's shortage, so the next put waits afresh, and asks for another snapshot. The release of the refs waits behind all hundred puts of the batch.

**Wrong guess.** That the program's thread filled the room again. With that stopped at the drop, one run of three still took 53 s.

**Not tried.** To keep the time of a shortage until the session's backlog is empty would refuse the rest of a batch at once. But a stream that never pauses, and drops refs as it goes, would then never wait for a compaction.

**Tried, and not merged.** [To apply a driver's releases ahead of its waiting puts](../patches/releases-ahead-of-waiting-puts.diff) brought room after 1 to 5 s, in six runs of six at a load of about 70. The batch is still refused slowly.
It breaks the rule that a session's requests are served in order, on which a resend after a failover rests, and a mistake there would free a value that is in use. It needs the simulator's sweep, and has had no other test.

**Test.** The same program. Only this wait is expected of it. A dead node or a wrong value still fails it.
