# K12: an actor whose library keeps a locked file died in its replay

**How it showed.** An actor with DuckDB on a file was replayed from its constructor, found its own table, and was ended. So were actors with h5py, netCDF, LMDB and RocksDB.

**Found by** [a trial of new actors](K11-actors-on-real-libraries.md), by someone who had no part in the fixes.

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

## Where no image holds the file

An unanswered write was still made twice in a constructor, in the first two calls to open and close a file, and in a file of over 64 MB. So it was [in a task](F13-native-readers.md).

A step now keeps an *undo log* for a file that its native code opens for reading and writing, and locks whole (`crates/python/src/claims/undo.rs`). Ahead of a write, the length of the file and each block of 64 KB that is
first overwritten are saved among the step's inputs. The next attempt applies them backwards before it begins (`_worker/snapshots/undo.py`), if a claim shows that nobody else has written. A file of up to 64 MB is first copied aside.

An undo would lose rows if the next attempt then left them out. So a step gives up its logs, and is as it was before, once it does anything that could tell it to: its native code writes another file, maps one or sends a message,
or a task uses `unrecorded`. It also does when it makes a call or yields an item [after a write](K254-undo-took-back-what-was-told.md), and when Python code changes the file.
And it does once it [reads another file natively, removes one or runs a command](K253-undo-erased-rows.md).

The tests are `first_writes_to_a_locked_file_are_undone.py` and `unanswered_call_writes_a_large_file_twice.py`. By hand, h5py and DuckDB were exact through 56 kills at random moments: in tasks, constructors and first calls,
with the file kept open or opened each time, and with files of over 64 MB. Six tasks that shared one file through a node's death lost no row.

It costs a save for each new file or block, and the claim's system calls. In one run on a busy machine, a task that made a small HDF5 file took 3.3 ms and not 1.4, and 5,000 small data sets took 0.91 s and not 0.55.
The file keeps the extended attribute `user.upwell.undo`.

## Still open

An unanswered call's writes are still made twice in these cases.

- Another process has used the file since the image. No restore can part the two's writes, so that stays.
- Another process keeps a lock on it for over a minute, as one on a frozen node may.
- No image holds the file, and it has no undo log: it is mapped, its lock is shared, over 24 MB of it were overwritten, its file system has no extended attributes, or the log was given up as above.

An actor with threads writes again, or dies in its replay, if it has a large or shared file, opens one in a method and dies within seconds, or opens and closes it in each call: `threaded_actor_reopens_a_locked_file.py`.
To put a shared file back would undo answered calls for as long as the replay took, while others can read and write it.
The undo log was tried in its calls, answered ones too, and that program still had seven rows for four. Each call's log comes only as that call is replayed, so the first cannot be undone ahead of the later ones.

A frozen process keeps its lock, so its successor waits, with a warning, until it wakes or ends.
