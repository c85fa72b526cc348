# S1205: copies were placed with no regard to room

**How it showed.** The steady copies of five spot machines piled up on one disk. A new copy filled a small disk beside an idle large one. After twelve spot machines went, third copies took the room
that other shards needed for a second, and their actors never answered.

**Found by** the tester of the core.

**Cause.** The coordinator knew only that a disk was full, and acted only if something else had filled it.

**Fix.** Each node tells the leader its room and the sizes of its copies. The leader keeps that in memory, and gives room out afresh in every plan (`plan/capacity.rs`).

- Shards with one copy choose first. They may use the room that is kept for checkpoints, and other shards' third copies give way to them.
- No copy is begun where it would not fit, but for a shard's one steady copy.
- A backup on a nearly full disk moves to one that would still have ample room, and requests wait for that. It takes more room to attract a copy than to keep one, so none goes back and forth.
- A full disk removes the copies that their shards no longer list.

**Found in that fix,** by its tester. A shard that fitted no steady disk was given spot copies alone, went on growing, and was lost with them. It now always has a steady learner, whose full disk refuses new values.
Until that has caught up, the shard still saves on spot machines, as after any steady machine's death.

**Tests.** `storage/shard_is_left_on_spot_machines.py`, `storage/steady_copies_pile_on_one_machine.py`, `new_copy_goes_where_it_cannot_fit.py` and `third_copies_starve_second_ones.py`.

**Cost.** A new request, every two seconds from each node of a small cluster. The leader hears at most 500 a second however large it is. A shard may stay at two copies for lack of room.
A node's own shard is not moved for having filled its disk, so that one still refuses.

**Full disks refused a task that would have read those results,** since its 72 refs made a submission of 1.4 kB, and only 1 kB counted as the mere cost of asking. The refs among its arguments are no longer counted, up to 32 kB.
Its tester then used up the last room with thousands of such calls. They now leave three quarters of the log's reserve (`storage/calls_with_refs_use_up_the_last_room.py`), though they can still crowd out checkpoints.
Two higher floors failed 2 runs of 10 and 5 of 15 of `shard_is_left_on_spot_machines.py`, since needed copies may take all the room above that reserve.
