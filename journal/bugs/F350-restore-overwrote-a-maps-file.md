# F350: a restore wrote over the file at the path of an actor's memory map

**How it showed.** An actor read a table by `np.memmap`, and moved to a machine with another table at that path, which was replaced. And a shared file lost what tasks had written,
since its folder was a local disk on the actor's first machine, which exported it.

**Found by** programs written to test the fixes to files.

**Cause.** [F124's fix](F124-map-on-a-lost-disk.md) wrote the checkpoint's bytes whenever the disk had another ID, whatever was there.

**Fix.** It writes only if nothing is at the path. A file that is there is mapped, as before that fix, with a warning if it is on a local disk and differs.
It is refused if it belongs neither to the worker's user nor to the owner of the first file. At first only the former would do (`maps_file_has_another_owner.py`).

**Test.** `tests/bugs/maps/maps_file_is_anothers.py`. The exported folder has no test of its own.

**Cost.** An actor that comes back to a machine where it left an older file goes on with that. This is listed under F124.
