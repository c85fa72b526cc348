# K54: a restore undid what another process had written

**How it showed.** An actor kept a DuckDB file. It died, or closed the file, and another process added a row. [The restore](K12-library-keeps-a-locked-file.md) put the file back, and the row was only in the copy that it sets aside.
So it was, however long ago, if a library had unlocked its file and kept it open, since no image could follow that.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Every change since the image was taken for an unanswered call's.

**A first fix** noted how each reply had left the file. That told nothing if the actor died in a call or had threads, if the file had been replaced by a rename, or if the file system had no extended attributes.
And a file of over 64 MB had no such note, though its journal was put back.

**Fix.** A file is put back only if every change since the image is accounted for as the actor's own.

- Once an actor has such a file, the C library's `write`, `ftruncate`, `rename` and six others jump to `crates/recorder/src/claims`. Before and after each change to the file or a journal, that notes their sizes and dates in a
  *claim*: an extended attribute, or else a hidden file beside it.
- If it finds them otherwise than it left them, the claim's *tenure* ends. An image holds the tenure in which it was taken.
- A restore that finds another tenure, no claim, or a change that the claim lacks, leaves the file alone. It ends the actor, unless the file is the same as the image's.
- A write that the death cut short is known by its length and date, and by nobody's having read the file since. Writes through a map are not seen, so there another process is known by having read the file, or lengthened it.
- To let go of a lock is a change. An image follows it, with the reply or within a long call, and holds the file as one that is shared.

**Tests.** `locked_file_is_written_after_an_output_snapshot.py`, `locked_file_is_written_after_a_death.py` and `library_unlocks_its_file.py`. By hand, DuckDB, h5py and a mapped file were exact through 86 kills at random moments of their writing,
26 of them in actors with threads. No network file system was tried.

**Cost.** Each write to such a file makes some twenty more system calls, and each other write of that actor one to five. If a library writes by a bare system call, its actor is ended when it dies with such a write
not yet in an image. Dates can deceive: a write that keeps the length and comes within their grain, or one to a mapped file by a process that has not read it, is still undone. So the copy is still kept.

## A file that is lent

A call closed the file, another process wrote to it, and the actor died before an image had followed. It was ended. A plain actor now takes a savepoint at the first instruction after native code has closed such a file
(`lender_dies_before_its_image.py`).

That alone made a call that closed its file, opened it again and died write twice, with DuckDB and h5py alike. So the savepoint holds the closed file as one that is shared, and another follows when the actor locks it again, if it
has been replaced or written to meanwhile. That also cured a call that rotates or removes its database and begins another, which had met its own table. Claims now outlast eight images, since savepoints that fail must not end them.

By hand, both libraries were exact through twenty kills each at random moments of calls that close and reopen. Such a call took 0.72 s and not 0.27, on a crowded machine.

## Still open

The other process's writes stay, but the actor is ended, in these cases.

- It still held the lock. Then nothing can be right. Its library's memory describes the file without those writes, so to go on with the file would damage it, and only the library could merge the two.
- It died while that savepoint was being taken, or could have none, as with threads or a file of over 64 MB.
- Its library had unlocked the file and kept it open: `lender_unlocks_and_dies.py`. A savepoint at the unlocking was tried, and the actor was still ended. No image in the middle of a call holds a file that is written and not locked.

A replay on a private copy was tried: in place of ending the actor, the restore put files in memory behind its descriptors, and left the real ones alone. `lender_unlocks_and_dies.py` then passed.
But an actor with DuckDB, whose file another process had added a row to, replied that it had added its own, and removed the real journal by name as it closed. The file then had no table at all.
Without the copy the actor is ended, and both earlier rows stay. To hide the names too would still lose, in silence, whatever the replay wrote past the point of the death. So it was not kept.

**The later fix.** [A cut goes ahead of unlocking or closing the file](../covered-changes.md), which ends the last two cases. The first is left: `waiter_takes_a_dead_actors_lock.py`.

**Workers now [wait for a dead holder](../reserved-locks.md)** (`task_waits_for_a_dead_holders_lock.py`, `jobs_take_turns_at_a_lock_through_kills.py`). What is left is a process that is no worker.

**No system could help if the holder's machine is lost, and the other process runs none of its code.** The file server frees the lock, and no other machine could have held it too. The other then commits on top of half of what the holder does under one lock.
No run without a failure has that order. To undo the other loses confirmed data, and to go on with a stale memory damages the file. So the holder fails, and a task now raises where it had written again.

**To hold a command's `flock`** for as long as another work item has that lock reserved was tried. A command that waited through the holder's death then wrote last, and the actor lived.
But no signal ends a held call, so `flock -w 1` did not give up, with no failure at all. So it was not kept. The worker would have to refuse or restart such a call, and to look again once the kernel had granted the lock.

**On a local disk a waiter took the lock after five minutes,** since the holder may have gone on elsewhere with a copy. One that was only slow to come back was then ended. The waiter cannot tell the two apart, so now its own request fails, with `ENOLCK`. The driver is told after 10 s, on any disk.
To wait for good would hang in the first case. No test waits so long. In one trial the holder's node could start no worker: the waiter raised after 367 s, and the holder then went on with its file whole.
