# N1608: a node with few working links stays a member, and its work stands still

**Found by** the tester of partitions. The cause is from reading.

**How it showed.** A node that reached only the voters saved nothing for over a minute. Two that shared no relay could not pass a task.

**Cause.** To stay a member takes fewer links than to work. Learners are offered blindly, for five seconds each, and a bypass has only one hop.

**Still open.** No fix has been tried.

**Tests.** `node_that_reaches_only_voters_keeps_its_shard.py` and `two_members_share_no_relay.py` in `tests/bugs/partitions`.
