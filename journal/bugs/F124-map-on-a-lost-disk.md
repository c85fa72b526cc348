# F124: an actor died for good if its memory map was on its machine's own disk

**How it showed.** An actor kept an `np.memmap` of 800 bytes in a temporary folder. Its machine was drained, or died, and its checkpoint raised `FileNotFoundError` on the next one.

**Found by** programs written to test the operator's tools.

**Cause.** A pickle held a writable map by its path alone.

**Fix.** It also holds the contents, if the map is of a whole file of up to 32 MB on a disk that is not shared. A restore that finds another disk there, and no file, writes the file anew (`_worker/checkpoints/files.py`).
The replay then has no view of it, since the file lacks all that followed the checkpoint.

**Test.** `tests/bugs/maps/map_is_on_a_lost_disk.py`.

**Cost.** Each reply of such an actor saves its map. That took 4 to 6 ms for each MB, on a crowded machine.

**What was left open.** An actor still dies if the map is larger (`large_map_is_on_a_lost_disk.py`), or is of a part of its file. Keep such a file on a shared disk.
To copy a map of any size was tried, and made that program right. But a call then took 1.5 s and not 12 ms with a map of 256 MB, and an actor's memory would have to hold a map that may be larger than it.

An actor that finds a file at that path on the next machine goes on with it, with a warning, even if it is an older one of its own (`maps_file_is_an_older_one.py`).
To write over it was tried, and [destroyed files of others](F350-restore-overwrote-a-maps-file.md).

**The later fix.** A map's file is among [its own files](../own-files.md), at any size if the actor made it. If the path is taken, the actor's has a hidden name.
