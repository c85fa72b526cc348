# F7033: restored map stores to the old volume

**Found by** a tester of 0.3.0. An actor maps a 24 MB file on its node's own volume. The node dies. From then on its stores go to the dead node's volume. Takes: one death, or a drain. The layout: containers of one host, each with `data` mounted, and with its own `data/nodeN` mounted at `data/local`. Seen: the file is put back on the new volume, but the map is of the old one. The two differ from then on. No warning says so. Maps of 0.5 MB were hit too, in young actors that had a plain snapshot and no output snapshot yet. Right: map and file agree, as in the control, whose volumes lie two folders further away.

**Cause, from reading.** checkpoint/image/restoring.py:86 counts a file as put back only for an output snapshot. For a plain one `Wanted.moved` (substitutes.py:77) takes it for renamed, and `_find_near` seeks its old inode in all that lies under the folder above. It also explains restored_map_writes_over_anothers_file.py.

**Fix.** None yet. The tester proposed: do not seek a file that has been put back because its disk is another. With that one line, both cases were right in 2 runs of 2.

**Test.** `tests/bugs/maps/restored_map_stores_to_the_old_volume.py`.
