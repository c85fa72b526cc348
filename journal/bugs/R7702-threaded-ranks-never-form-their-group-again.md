# R7702: threaded ranks never form their group again

**Found by** a tester. LOST group: its collectives raise for good. One ordinary fault: a member's worker is killed, or its node. Two actors with `max_concurrency=2` (async ones do likewise) form a group by `ray.util.collective`, and get one call at a time. After one is killed, both raise "Connection closed by peer" in that call and every later one. Right: both are replayed and form the group again, as they do without `max_concurrency` (`--plain`), and as threaded ones do that call `init_process_group` themselves. M16 does not list such members. The control kills nothing.

**Cause.** Something in Ray's rendezvous or `new_group` gives an actor with overlapping calls output snapshots, so the lost member comes back as CUT_OFF (`Sign.after_snapshot`, _worker/effects/processes/group_signs.py) and the group is not replayed.

**Fix.** None yet. A trace shows that Ray's rendezvous binds a socket to find a free port, which is an unrecorded operation. An actor with overlapping calls then has output snapshots, and so cannot be replayed with its group.

**Test.** `tests/bugs/libraries/threaded_ranks_never_form_their_group_again.py`.
