# K12: an actor whose library keeps a locked file died in its replay

**How it showed.** An actor with DuckDB on a file was replayed from its constructor, found its own table, and was ended. So were actors with h5py, netCDF, LMDB and RocksDB.

**Found by** [a trial of new actors](K11-actors-on-real-libraries.md), written apart from the fixes.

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

## A shared lock, or a file that each call opens anew

What an *unanswered* call had written to LMDB, or to an HDF5 file that it then closed, was written again. Another process may use such a file at any time, so nothing was put back.

[A claim](K54-restore-undoes-anothers-writes.md) now says whether one has. A plain actor's image holds these files too, and a restore puts them back if every change since is its own and it can have their locks to itself.
If they have been written to, it waits a minute for that, since a node that is cut off leaves its worker alive.
Otherwise it goes on with them as they are (`_worker/snapshots/shared_files.py`). A file that is closed again is known by its lock, for which `flock` and `fcntl` have detours once the actor has had an image with a reply.

The test is `unanswered_call_writes_a_shared_file_twice.py`. By hand, LMDB with and without `writemap`, and h5py and DuckDB opened in each call, were each exact through twenty kills at random moments. With two
actors and a driver writing in turn, and kills, none of the three lost a row.

Each such image reads up to 64 MB more. A call of twenty commits to a small LMDB took 0.2 s on a busy machine. A process that reads the file during the recovery may miss the unanswered call's rows until they are written again.

A node that was lost in the very first call still had its row written twice. The constructor's image was on that node alone, since no output had taken it to others, and so the constructor was run again on what the call had written.
An image with a reply that holds such files is now saved before the next call begins (`first_call_writes_a_shared_file_twice.py`). That is one more save for each, which was not measured.
That test also showed a shared file put back beside a journal that the unanswered call had begun. The journal is now set aside too.

## An undo log was tried, and taken out

It was for where no image holds the file: a constructor, the first two calls to open and close it, a file of over 64 MB, and [a task](F13-native-readers.md). Ahead of each write by native code to a file that it had locked,
the length of the file and each block that was first overwritten were saved among the step's inputs. The next attempt applied them backwards. By hand, h5py and DuckDB were exact through 56 kills at random moments.

But it took for granted that a replay can make the same writes again, and what native code reads or draws is not recorded. So it [erased rows whose source had gone](K253-undo-erased-rows.md),
and [took back what others had been told](K254-undo-took-back-what-was-told.md). To give up the log at any other native read, command, removal or call mended those programs, and one that lost a row was still easy to write.
Lost rows are worse than repeated ones. It also made scattered writes to an HDF5 file some twenty times slower.

## Still open

An unanswered call's writes are still made twice in these cases.

- Another process has used the file since the image. No restore can part the two's writes, so that stays.
- Another process keeps a lock on it for over a minute, as one on a frozen node may. There is a warning.
- The file has over 64 MB: `unanswered_call_writes_a_large_file_twice.py`. If it is kept locked, there is a warning.
- The constructor had not ended: `first_writes_to_a_locked_file_are_undone.py`.
- The file is closed by each call and this was one of the first two that wrote to it.

An actor with threads now has [cuts](../state-with-outputs.md). If [no cut can be had](R540-no-cut-can-be-had.md), it writes again, or dies in its replay, if it has a large or shared file, opens one in a method and dies within seconds, or opens and closes it in each call: `threaded_actor_reopens_a_locked_file.py`.
To put a shared file back would undo answered calls for as long as the replay took, while others can read and write it. With the undo log that program still had seven rows for four.

A frozen process keeps its lock, so its successor waits, with a warning, until it wakes or ends.

**The later fix.** In a constructor and a first call, such writes are [on the tape](../native-files.md).

**In later calls each has [a cut ahead of it](../covered-changes.md),** at any size, and with threads too. The copy in the image serves only where there is no cut, which is not fixed, and is merged into [F13](F13-native-readers.md).
Another process's writes are listed under [K54](K54-restore-undoes-anothers-writes.md).
