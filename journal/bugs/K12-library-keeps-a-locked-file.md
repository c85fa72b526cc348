# K12: an actor whose library keeps a locked file died in its replay

**How it showed.** An actor with DuckDB on a file was replayed from its constructor, found its own table, and was ended. So were actors with h5py, netCDF, LMDB and RocksDB.

**Cause.** No image held a lock, or a file that native code both reads and writes, and such a library has no pickle.

**Fix.** An image holds the files that native code has locked, and those that it writes in the same folder (`_worker/snapshots/locked_files.py`). A restored process takes the locks again,
and waits for them if it must.

- A plain actor has an image with each reply that follows a change to one of them, so no answered call is run again.
- An exclusive lock has kept all others out, so that file and its journal travel in the image. A restore puts them back, which undoes what an unanswered call had written.
  The lock died with its holder, so what they held is first copied to the temporary folder, with a warning. See also [K54](K54-restore-undoes-anothers-writes.md).
- An actor with threads or coroutines has no image with a reply. Its files go back to its last image, and the calls since are replayed. It takes one at the first chance after it has
  locked or closed such a file. Before that, its replay begins without the files that its constructor had made, and with the others as the constructor left them.

**Tests.** `library_keeps_a_locked_file.py`, `threaded_actor_keeps_a_locked_file.py` and `library_shares_a_locked_file.py`. By hand, DuckDB, h5py, netCDF and RocksDB were exact through
four deaths with a call in flight, and a new process found the same rows in DuckDB's file.

**Cost.** A call that changes such a file waits for an image, so an insert into DuckDB took 0.19 s on a busy machine. A file of up to 64 MB is read whole for each. A process that holds a lock, even to read,
stands still until its image has been written, since the writer shares the lock.

## Still open

What an *unanswered* call had written stays, and is written again, if the lock is shared, as LMDB's is: `unanswered_call_writes_a_shared_file_twice.py`. Another process may have written
since, and the file does not say who wrote what, so to put it back could lose another's rows. The same goes, with a warning, for a file of over 64 MB, which would have to be read for every reply,
and for a constructor that had not ended. An actor with threads and either kind of file has no image, and can still die in its replay. So can one that opens the file in a method and dies
within seconds, or that opens and closes it in each call. Only a record of every native write would cure these.

A frozen process keeps its lock, so its successor waits, with a warning, until it wakes or ends.
