# K140: an actor that had made a segment of shared memory died in its recovery

**How it showed.** An actor had 800 bytes of `multiprocessing.shared_memory`. After its machine died, or only its worker, its checkpoint could not be restored: `FileNotFoundError`.

**Found by** programs written to test the operator's tools.

**Cause.** A segment's pickle holds only its name. No other machine has that, and Python's resource tracker removes it when its maker dies.

**Fix.** The contents of a segment that the actor's process has made go into its pickle, and a restore makes it again under the same name, [if that is free](K370-restore-overwrote-anothers-segment.md) (`checkpoints/segments.py`). Such an actor is saved with each reply, as for any writable map.

**Test.** `shared_memory/own_shared_memory_is_gone.py`.

**Cost.** Each reply copies the segment (not measured). What another process has written there since the last reply is lost in a recovery, [if the segment has gone](K255-restore-overwrote-shared-memory.md).

**Still open.** Segments of over 32 MB in all, or over 64 of them, are still saved by their names (`shared_memory/large_shared_memory_is_gone.py`). The same code would save them, but by a copy of all for each reply, which could fill the disks of a program that
has no failure. So is one that another process has made: a private copy would part the two in silence. To save only the pages that have changed was not tried.

**The later fix.** A segment is among [its own files](../own-files.md), at any size. Only its maker gives it to the tracker, so it outlasts an attacher's death (`shared_memory/attacher_dies_and_removes_shared_memory.py`).

**Its maker's death.** It came back with a new segment, and an attacher that lived went on with the old. The tracker now only puts aside one that another process still has, which a lease tells, and removes it when the last has gone.
A restore gives it its name again (`shared_memory/attached_shared_memory_parts.py`). To leave the name in place would have kept a new maker from taking it. A maker that moves to another machine is still parted from the others.

**Their machine's death.** One that had attached the segment died, and what it or a task had stored since the maker's last reply was lost (`shared_memory/shared_memory_moves_with_its_users.py`).
A job that has stored to another's segment now shows nothing until the maker has taken a cut, which carries it (`files/protected/segments.rs`). A recovered one waits for the maker's segment: for ever if it is in a placement group or pinned,
and otherwise for ten seconds on each node. Each such cut reads the whole segment through, which was not measured.

To have every user carry a copy was weighed. The newest has all that was acknowledged, but none could go on until all were back, and a task that has ended has no checkpoint.

**Still open.** A maker with no cuts saves others' stores only with its own replies.

**A maker with no cuts** now says so, when another first stores to its segment. It cannot wait for a recovery to do that: what showed that others had stored goes with the machine.

**A maker that asks for pickles** now has cuts too, as one does whose pickle fails (`maps/pickled_maker_loses_finished_stores.py`). Its stores then cost what any maker's do. One with a GPU, or with `__upwell_save__`, is as before.
To have each user call the maker, so that a pickle went with the reply, would deadlock a maker that waits for that user.

## Parted from its maker

Two machines cannot share memory, so the process that stays behind raises (`_core/attached_segments.py`, `shared_memory/drain_splits_shared_memory.py`).
A maker signs its segment with its ID. Once the segment has been put aside, a user asks the cluster where that maker is: at each use of `buf`, each result and each call. It must ask, since a maker that has ended leaves the same signs as one that has moved.

- **An array cannot be made to raise,** and to unmap it would crash the script. So while anything else holds the map, the next result raises instead, once.
- **`upwell drain` refuses** while a process outside the node has attached a segment that the node's work has made (`shared_memory/drain_spares_an_attached_segment.py`). SIGTERM does not, since whoever sends that will kill the node anyway.

## A user's recovery

**It follows its maker.** It asks where that is, waits while it is on its way, and tells its node to prefer that one (`Op::UnfitBut`, `shared_memory/user_follows_its_segments_maker.py`). It used to try eight nodes for ten seconds each.
Two things failed first. A worker's session has no addresses of other nodes, so it asks as its commands would, by its node's. And a soft affinity gave way, since the actor had last moved by a spillback.

**Or it has its own copy,** if its maker has ended and no other process has the segment. It then removes the name, and snapshots carry the memory (`shared_memory/user_keeps_an_ended_makers_segment.py`).

**A user that has stored waits for its maker's snapshot** for as long as that process lives, and tells the driver after 20 s. It used to go on then.

**Still open.** A user dies if it is lost together with a maker that is not recovered (`shared_memory/user_is_lost_with_a_mortal_maker.py`). A copy in each of its own snapshots would not do: it would lack what others had stored since, and nothing would show that any had.

## A process outside the cluster

Given up. It runs none of the engine's code, so nothing can make it raise. `upwell drain` refuses while it has the segment, and after any other move the driver is told that the segment is new. In one trial it then read 1 while the maker counted 2.

The only hold on such a process is its segment. To truncate that was tried, and the process died of `SIGBUS` at its next read. So would one that only reads what never changes again, such as a model's weights, and is right now.
To truncate only once the maker has stored needs a message to the old machine, which may be the very one that is cut off.

A second reading ran that again, with the same outcome.
