# N1608: a node with few working links stays a member, and its work stands still

**Found by** the tester of partitions.

**How it showed.** A node that reached only the voters saved nothing for over a minute. Two that shared no relay could not pass a task.

**Cause.** To stay a member takes fewer links than to work. Learners are offered blindly, for five seconds each, and a bypass has only one hop.

**Fix.** Both follow from what makes a member: it reaches voters that reach the leader.
- A shard that has given up on two living copies is offered voters next. Its own copyset gets it back once those are no longer avoided. The actor answered after 6 s.
- After eight rounds without an echo, relays are asked to look for their own ways to both ends, through at most two more.

**What failed.** Relays that searched at once sent pieces twice behind a long queue. Letting only voters search stranded seed 97 of `upwell-sim --broken-links --sparse`, whose echo came back through a node that knew no way out.

**Tests.** `node_that_reaches_only_voters_keeps_its_shard.py` and `two_members_share_no_relay.py` in `tests/bugs/partitions`.
