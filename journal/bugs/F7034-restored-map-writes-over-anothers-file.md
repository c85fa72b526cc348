# F7034: restored map writes over anothers file

**Found by** a tester of 0.3.0. An actor maps a 24 MB file on its machine's own disk. The machine dies. The actor then maps somebody else's file, and writes over it. Takes: one death, on disks that keep no dates of birth, where a file under the same parent folder on the new machine has the same inode number. Disks that were made alike give out the same numbers: here both files have 12. The case uses ext4 with 128-byte inodes. The machines see nothing of each other's disks. Seen: the actor's map has the other file's bytes in place of its own, and its stores change that file. No warning says so. Right: it maps its own file, which has been put back, and the other is untouched. So it is in the control, with 256-byte inodes.

**Cause.** As in restored_map_stores_to_the_old_volume.py. And an `Identity` is an inode and a birth, with no disk, so without a birth any file with that number will do.

**Fix.** As for [F7033](F7033-restored-map-stores-to-the-old-volume.md). And on a local disk with no births, only a file with a maker's mark will do.

**Test.** `tests/bugs/maps/restored_map_writes_over_anothers_file.py`.
