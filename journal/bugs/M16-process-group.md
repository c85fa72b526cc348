# M16: a `torch.distributed` group hangs after a death

**How it showed.** An actor in a `torch.distributed` group never answers after a recovery.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Its replay calls `init_process_group` alone, and waits for a peer that is long past it.

**Fix.** The members agree on a token through the group's store, and each shows it for life as the name of a local socket. A replay asks every machine whether another member still does, for 3 s, and raises if so
(`_worker/inputs/process_groups.py`). If all were lost, they form the group again as before. One whose peers have all ended for good still waits out the group's own timeout.

**Weighed.** To end the survivors too, so that all are replayed, would break a program that catches the error and builds a new group. A short timeout would end members that were all lost, and are only waiting for machines.

**Tests.** `limits/process_group_hangs_after_a_death.py` and `limits/process_group_is_replayed_together.py`.

**Still open.** An error is not the right answer: the lost member is dead for good, and one whose peers have ended waits. To recover the group as a whole has not been tried. `lost_rank_is_dead_for_good.py` and `last_rank_waits_for_an_ended_peer.py` in `tests/bugs/listed` show both.
