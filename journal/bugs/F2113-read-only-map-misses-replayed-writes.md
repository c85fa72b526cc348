# F2113: a read-only map does not follow a replay's writes

**How it showed.** An actor read its table through a map, and updated it by `write`. It died in its replay. So did one that only read a map which the script changed.

**Found by** the tester of the fix for F1533.

**Cause.** A small file was recorded as it was mapped, and the map was then taken for a recorded input. But it shows every later change.

**Fix.** A map for reading is never a recorded input (`files/mapped.rs`).

- One that is still there at an output calls for cuts, as a large one did already.
- A cut goes ahead of the work item's own change to that file, so no restored process finds a later write in its map.
- With no cuts, an actor that has made such a change has a checkpoint with each reply, and a replay's copy is given the writes that Python makes.

What is left, for work with no snapshots, is [F5](F5-half-live.md): a map shows another's changes, or an unanswered call's, as they are now.

**Tests.** `maps/actor_maps_the_file_that_it_writes.py` and `maps/read_maps_follow_their_files.py`.

**Cost.** Work that keeps a small file mapped for reading takes a cut with each output.
