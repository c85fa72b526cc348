# R7702: threaded ranks never form their group again

**Found by** a tester. LOST group: its collectives raise for good. One ordinary fault: a member's worker is killed, or its node. Two actors with `max_concurrency=2` (async ones do likewise) form a group by `ray.util.collective`, and get one call at a time. After one is killed, both raise "Connection closed by peer" in that call and every later one. Right: both are replayed and form the group again, as they do without `max_concurrency` (`--plain`), and as threaded ones do that call `init_process_group` themselves. M16 does not list such members. The control kills nothing.

**Cause.** Ray's rendezvous binds a socket to find a free port. A plain actor takes a savepoint just after that. One whose calls overlap can have none within a call, so its replay found another port, differed, and went on from its snapshot, without its connections.

**Fix.** The port that Ray's `find_free_port` gives is an input, and a replay is told the same. An actor whose calls overlap and which picks its port by a socket of its own is still not replayed with its group.

**Test.** `tests/bugs/libraries/threaded_ranks_never_form_their_group_again.py`.
