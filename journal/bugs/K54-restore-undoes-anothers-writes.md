# K54: a restore undid what another process had written

**How it showed.** An actor kept a DuckDB file. It died, or closed the file, and another process added a row. [The restore](K12-library-keeps-a-locked-file.md) put the file back, and the row was only in the copy that it sets aside.
So it was, however long ago, if a library had unlocked its file and kept it open, since no image could follow that.

**Cause.** Every change since the image was taken for an unanswered call's.

**Fix.** In `_worker/snapshots/locked_files.py`.

- To let go of a lock is a change. An image follows it, with the reply or within a long call, and holds the file as one that is shared.
- A file that would be put back has a *claim*, in an extended attribute. It names the actor, and once that has replied or let go, the sizes and times with which it left the file.
  A restore that finds another claim, or another state, leaves the file alone and ends the actor. DuckDB's memory would not match the file, so to go on would damage it.

**Tests.** `library_unlocks_its_file.py` and `locked_file_is_written_after_a_death.py`. By hand, DuckDB stayed exact through a frozen node, a drain, and twenty kills at random moments.

**Cost.** Two attributes are set for each call of such an actor. Not measured. A library whose own thread writes between calls is taken for another process.

## Still open

Nothing tells who wrote last if the actor died in a call, or has threads and still held its lock, or if the file system has no attributes. The other's writes are then undone, with a warning and a copy:
`locked_file_is_written_after_a_cut.py`. That includes a call that closes the file, waits for a task that writes to it, and dies. A heartbeat on the file would not do, since a process that
waits for the lock writes within milliseconds of the death. Only a record of every native write would.
