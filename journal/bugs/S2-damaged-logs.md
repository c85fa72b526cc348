# S2: one bad byte on each of three disks lost every shard

**How it showed.** A byte went bad on each disk, in three different values. After a power cut every shard was `lost`.

**Found by** the audit of `d39d859`.

**Cause.** A hole might have held any shard's last entries, so it gave up every copy on its node. Each then offered nothing, and
the coordinator declared the loss. Only a start read the log, so the damage had built up unseen.

**Fix.**
- Every frame ends with how far each copy reaches. A copy whose entries lead back from there to a snapshot is whole, whatever holes
  lie between them.
- One that is not whole keeps its sound pieces. While its shard has no primary it asks the other nodes for the rest, so three
  copies that are each damaged in another place make a whole one (`copies/remains.rs`).
- Its offer says that it is damaged, and how far it knows the log to have been saved. The coordinator neither declares the loss nor
  takes a shorter log. Only `upwell declare-lost` gives it up.
- A node reads its log's files every ten minutes. If it finds damage it writes its copies again from memory.

**Tests.** `storage/scattered_bad_bytes_lose_every_shard.py`; `damage_on_every_disk_loses_nothing_of_which_any_has_a_sound_copy` and
`damage_that_is_found_in_time_is_written_over_from_memory` in the store; `a_shard_waits_for_a_damaged_copy…` in the coordinator.

**Cost.** A few bytes in each frame for each copy on the node (not measured). The log's format, offers and replication messages have
changed. A shard that is damaged beyond repair now waits for an operator.

**A first attempt** asked only the nodes in `last_proven`. Nodes that start one by one shorten that list, and the store's test stalled
on a piece that only the first had.

**One record, bad on every disk.** Damage takes a whole frame, and the copies have much the same records in each. So a bad byte at the same place in three
logs, or in three results of one task, still stopped the shard. A frame now ends with two sums, which undo damage to any one word of it
(`disk/repair.rs`), and the log is then written again. That also mends a lone copy. It costs 17 bytes in each frame, and one more pass over it when it is
written and at a start (not measured). The tests are `storage/bad_bytes_in_one_record.py` and the one in `repair.rs`. The older tests, the simulator and the
chaos run now also spoil two words, so that they still need the other copies.

**Several bad bytes of one record, on every disk.** The shard waited for a backup, though each byte was sound somewhere. Nodes now also send each other
what they can make out in their damaged frames. Where another's version differs, a node tries those bytes, until its frame's checksum agrees (`disk/splice.rs`).
The tests are `storage/bad_stretches_in_one_record.py` and `an_entry_or_a_snapshot_that_is_damaged…` in the store. There is a new message, and no cost without damage.

**The frame's checksum too, on every disk.** Nothing could then confirm a repair. And damage to one entry's length hid the rest of its frame. Each entry and chunk now has a checksum of its own,
and says where it is, so that it is found amid damage. A sound one is used, whatever has struck its frame. An entry's checksum is the same on every disk, so any one of them confirms a splice.
The tests are `storage/bad_headers_and_stretches.py` and `an_entry_needs_no_sound_frame…` in the store. It costs 13 bytes for each entry, and one more pass over it when it is written (not measured).
The log's format has changed, and an older folder is refused and left as it is.

So one sound copy of each entry is enough. One that is damaged on every disk is put together if some disk has its position and length, and some disk its checksum. Otherwise the shard waits for a backup, and says why.

**The very end of a log** cannot be told from a torn write. An empty frame confirms all before it, 100 ms after the last sync. Damage from some record to the end,
that frame included, leaves just the bytes that a power cut could have left in the middle of writing the record. So a node must take the shorter log, or never come
back from a power cut. Wherever a confirmation is kept, the same holds of damage that takes it too. Such a disk is an old one: its node is not
[sure](S6-machine-never-returns.md) of it, and the furthest copy leads. Data is lost only if every copy is struck so, which was never promised.
