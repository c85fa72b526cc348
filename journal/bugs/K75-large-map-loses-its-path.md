# K75: an actor waited for ever for the file of its large map

**How it showed.** An actor with a writable map of over 8 MB, and no pickle, has [an image with each reply](K4-pickle-is-trusted.md). If it died in a call that renamed or removed the map's file, or at any time after removing it
while it was mapped, no node could restore it. If the call had put a new file at the old path, the image mapped that one.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The image knew the file by its path alone, no image could hold a map that had lost its file, and one that goes with a reply drops its fallback.

**Fix.**

- A savepoint goes ahead of a removal or a move that would take the file from the last image. The map has been closed by then, or else a file that is about to go travels in the image as memory, as it does in later ones.
- An image knows the file by its inode and its birth. If the path has lost it, a restore looks for it below the folder and the one above (`_worker/snapshots/substitutes.py`).
- Such an image keeps its fallback, which serves when the file has been moved further.

**Test.** `large_map_loses_its_path.py`. By hand, actors were exact that died as they closed and removed the file, made it anew, removed or renamed its folder, rotated it, replaced it by a larger one, or moved it far away.

**Cost.** One more image in a call that removes or moves the file. A map whose file has gone is in every later image, and the actor stands still while that is written. Neither was measured.
After a restore that memory is the actor's alone, though another process had mapped the file before it went.

## A command, or native code

No savepoint can go ahead of their removals. One now follows at once, while the bytes are still mapped: as a command ends, and at the first instruction after native code has removed or renamed anything, the actor looks
whether its last image has lost a file. The test is `large_map_is_removed_by_a_command.py`. It costs such an actor a few system calls each time, which was not measured.

## Still open

The actor waits, or dies in its fallback, if it dies between that removal and its savepoint: `large_map_is_removed_as_its_actor_dies.py`. The bytes are then nowhere. Only a copy of the map ahead of every command would have them.
So it is for a file that is removed while it is mapped, if it has over 1 GB, two maps, or a file object that is still open on it (`removed_file_has_two_maps.py`).

To let the last two travel as memory all the same was tried. Each map then came back as a private copy, and the file object had an empty file. The actor with two maps still died, and the other answered 0 for 6, in silence.
So that was taken out. A restore would have to make one new file and point all of them at it. That was not tried, nor was a larger limit.

**The later fix.** A removed file that is reached in several ways now travels as the memory that children share does, and comes back as one file. Every actor with a writable map now has images, and not only one with no pickle.

**A cut ahead of the removal.** A child's changes now wait for cuts, and so does native code's removal of a map's file. That cut takes the file along (`actor_dies_as_its_maps_file_is_removed.py`).
It cannot beyond 768 MB. And a command that then kills its own worker has the job replayed, so the older program is still open.

A hard link would keep any file at no cost. But one that outlasts `rm -r` of every folder above also outlasts a cluster that is killed, and would then hold gigabytes unseen.

## A command that then kills its worker

A child's signal to its worker gave up the cuts, since a restored child would send it again. But only those had the file.
Once a child has removed a map's file, its signal is now a change like any other: a cut goes ahead of it, and a restored child is told that it has been sent (`large_map_is_removed_as_its_actor_dies.py`).

**Still open** for an actor with no cuts (`pickled_actor_loses_its_maps_file.py`), and beyond 768 MB.
