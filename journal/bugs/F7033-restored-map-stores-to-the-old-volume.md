# F7033: restored map stores to the old volume

**Found by** a tester of 0.3.0. An actor maps a 24 MB file on its node's own volume. The node dies. From then on its stores go to the dead node's volume. Takes: one death, or a drain. The layout: containers of one host, each with `data` mounted, and with its own `data/nodeN` mounted at `data/local`. Seen: the file is put back on the new volume, but the map is of the old one. The two differ from then on. No warning says so. Maps of 0.5 MB were hit too, in young actors that had a plain snapshot and no output snapshot yet. Right: map and file agree, as in the control, whose volumes lie two folders further away.

**Cause.** checkpoint/image/restoring.py counts a file as put back only for an output snapshot. For a plain one `Wanted.moved` takes it for renamed, and `_find_near` seeks its old inode in all that lies under the folder above. It also explains restored_map_writes_over_anothers_file.py.

**Fix.** A file that the restore has put back is not sought, for a plain snapshot as for an output snapshot. Nor is any sought on another disk than had it, or beyond a mount point.

**Test.** `tests/bugs/maps/restored_map_stores_to_the_old_volume.py`.
