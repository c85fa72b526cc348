# A job's own files

## The problem

A checkpoint cut off the history that would have made a job's files again, and did not hold them. So they were gone after a move ([K149](bugs/K149-pickle-forgets-local-files.md)), a reboot ([F125](bugs/F125-reboot-empties-temporary-folder.md))
or a power cut ([U2](bugs/U2-checkpoint-before-its-files.md)). Maps and shared memory each had a copy of their own in a pickle, up to 32 MB, and each of those had once written over somebody else's data
([F350](bugs/F350-restore-overwrote-a-maps-file.md), [K255](bugs/K255-restore-overwrote-shared-memory.md), [K370](bugs/K370-restore-overwrote-anothers-segment.md)).
A replay on another disk made its logged changes to whatever had the path ([F570](bugs/F570-replay-wrote-to-anothers-file.md)).

## The design

One ledger says which paths are the job's (`crates/files`). Python's stand-ins and the net both feed it. Pickles and images hold one chain of changed blocks. Two rules replace the special cases.

- **A restore only creates.** A file that has survived is left as it is, later writes and all, since the log already leaves those out. One that is lost is built under a draft's name and linked into place, which fails if the name is taken.
- **A replay changes only what the job has put there.** Otherwise the job's file is *displaced* to a hidden name.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| Put a surviving file back as at the checkpoint? | That is the undo log of [K253](bugs/K253-undo-erased-rows.md), and K255. Nothing shows whether another process has stored to a map | No. So a large map's unanswered writes are still made twice ([F6](bugs/F6-memory-maps.md)) |
| Where do the bytes lie? | In the process, as for locked files: it must fit in memory. In the image as pages: pickles would lack them | Objects of up to 16 MB that checkpoints share. Up to 64 kB is inline, so a small file costs no request |
| Which files are carried? | All that are local. On one host that copies each model that a learner saves to the disk that it is on | Not those on the root of a cluster of one host, unless they are directly in a temporary folder |
| Is all in a folder that it made its own? | The main job's first worker makes the trace's folder. A new machine would be given a dead one's list of tickets | Only in a temporary folder, whose name nobody else knows |
| Is a file that others have changed still its own? | For a map that tasks fill, or a file that its command edits, a copy is what the job would have seen | Yes, but for a log that is longer than the job's own appends |
| An emptied folder, or a file that was taken? | A new boot was the sign in F125's first attempt. A container has none | Nothing in the temporary folder is older than the file |
| The path is taken | To go on with that file is wrong in silence. To refuse the machine may wait for ever | A hidden name. Logs go on in the file that is there, or the main job's collector would miss samples |

## Wrong guesses

- **That one recovery is the whole story.** A worker that died soon after a move restored the same checkpoint, and found its own rebuilt files with other inodes. Six of nine kinds of actor were displaced by their own files.
  Rebuilt files now have the job's mark. Setting those aside was not enough: changes that were logged on the *new* disk were then missing, and two kinds counted 10, 10, 11. So such a recovery starts that disk over too.
- **That an actor should take its path back when it next writes the file afresh.** It then wrote over the file of the living actor beside it. Only a task does now.
- **That any small writable map is the actor's.** An actor that had only attached a segment came back with a private copy, in silence, where it had died with an error. Segments of others are not carried.
- **That a copy will do for SQLite.** A connection in an image compares inodes, and then refuses to write. Such an actor is still refused images where others lack the file, and is pickled.
- **That a chain which does not fit costs nothing.** 800 MB of scratch took 561 MB of each node's 700, at every try. It is now given up at once, and not tried for ten minutes.

Reading a file to copy it would drop the process's POSIX locks when it is closed, which is why U2 had no fix for images. A thread with its own table of descriptors has no such effect (`apart.rs`).

## What it costs

Medians of 15 calls that each change one byte of a full map on a tmpfs, with three nodes, on a machine at a load of about 90. Each reply has a checkpoint.

| Map | Before | Now |
|---|---|---|
| 16 MB | 104 ms, for a whole copy | 62 ms |
| 256 MB | 10 ms, and lost with its machine | 159 ms, to read it through |

A job that has made no file pays for one look at an empty ledger.

## Not done

Hard links between a job's files come back as copies. A changed file is read whole, since nothing says which pages of a map are dirty.
