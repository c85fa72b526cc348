# S8: the log filled a disk that was not full, and the nodes could never start again

**How it showed.** Nodes exited with "No space left on device", at every start: after many 20 kB puts, after a power cut with less room
than the log had, and once blobs had used up the inodes.

**Found by** the audit of `d39d859`.

**Cause.** A snapshot writes all that is live before anything old is removed, and so did every start, but the reserve was a fixed size.
Inodes were not counted.

**Fix.**
- A start leaves the log as it is. The files are synced, and then read from the disk and not its cache.
- A rewrite begins, and goes on, only while the rest of it fits. Entries are appended and saved meanwhile.
- Small values are refused once they would leave too little room to rewrite the node's logs.
- The last 512 inodes count as room, so blobs are refused while 256 are left.

**Tests.** `storage/small_values_fill_disk_for_good.py`, `restart_needs_twice_the_log.py` and `no_inodes_left_stops_cluster.py`;
`a_start_writes_next_to_nothing` and `a_rewrite_waits_for_room_and_saves_go_on_meanwhile`.

**Cost.** Values of up to 32 kB can use only half of a disk. Reports of room have a new field.

**Left.** A node whose disk something else has filled to the last byte still stops, until there is some room.
