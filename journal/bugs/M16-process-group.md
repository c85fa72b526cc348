# M16: a `torch.distributed` group hangs after a death

**How it showed.** An actor in a `torch.distributed` group never answers after a recovery.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Its replay calls `init_process_group` alone, and waits for a peer that is long past it.

**Fix.** The members agree on a token through the group's store, and each shows it for life as the name of a local socket. A replay asks every machine whether another member still does, for 3 s, and raises if so
(`_worker/inputs/process_groups.py`). If all were lost, they form the group again as before. One whose peers have all ended for good still waits out the group's own timeout.

**Weighed.** To end the survivors too, so that all are replayed, would break a program that catches the error and builds a new group. A short timeout would end members that were all lost, and are only waiting for machines.

**Tests.** `libraries/process_group_hangs_after_a_death.py` and `libraries/process_group_is_replayed_together.py`.

## Recovered as a whole

An error is not the right answer. The members now also tell each other their IDs. A replay waits until each has a process, and has the living ones give their workers up, at no cost in restarts.
A member whose collective fails for the loss does so by itself, in place of replying. Nobody joins until all are waiting to.

If any member has ended, left or could not be replayed, the lost one goes on from its cut in reserve, with its state and without its connections. With no cut it raises, as before.

**Tests.** `lost_rank_is_dead_for_good.py`, `last_rank_waits_for_an_ended_peer.py` and `rank_that_has_left_is_not_replayed.py` in `tests/bugs`.

**Cost.** Every member's whole history is replayed. Each has one more thread. In a group with a driver, or with an actor that has `recovery="restart"`, the others wait 10 s as they join.

**Still open** for members with pickles, and so with GPUs, for tasks and drivers, and where rank 0 has moved from the address in the others' arguments. A driver and an actor that restarts show no sign, so a replay still waits for those until the group's timeout.

The tester of the core found six more shapes in which every later collective raises. None has had an attempt. Three have programs in `tests/bugs`: a group that met by a file, one with its own store, and a second group.
The others are a `DataLoader` with workers, TensorBoard (now and then), and `recv` from any rank. Most of them probably force cuts, from which the lost rank goes on without its connections.

**A member that is lost as it joins** has no record of the group yet, so its replay joins alone, and waits. The others raise after 60 s. A whole run met this when a starved node was taken for dead, in the setup of `rank_that_catches_errors_parts_from_its_peer.py`. Killing a rank just ahead of its record shows the same. Its neighbour could save a note of the group for it, which would leave a death within `init_process_group` itself. That has not been tried.

**Any constructor.** Only a group's replay turned to the reserve before it raised. Any other actor whose constructor raised in a replay was dead, as one is whose server has gone, though a cut had all its state. That is now a difference like any other (`test_a_constructor_that_raises_in_a_replay_goes_on_from_the_reserve`).
