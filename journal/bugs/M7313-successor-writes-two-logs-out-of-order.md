# M7313: successor writes two logs out of order

**Found by** a tester. A WRONG sight, for a moment. One ordinary fault: a node dies with appends that are in its log, and not yet in their files. A task appends each number to `first` and then to `second`, as to data and its index. The node's successor writes all that one file lacks, and then all that the other does. So a reader finds states that the task never made: `second` ahead of `first`, or `first` many lines ahead. The backups are paused for 0.5 s to widen the moment, unless `--plain`. The control pauses them too, and kills nothing.

**Cause,** from reading. The order between files rests on each unwritten append's place in the log. A successor settles each file by itself, and gives all of a file's inherited lines the place of that record.

**Fix.** None yet. It would take keeping the log's order with each unplaced append, and writing none until the shard's other files are settled. Nothing is lost or repeated, and 0.3.0 does the same.

**Test.** `tests/bugs/appends/successor_writes_two_logs_out_of_order.py`.
