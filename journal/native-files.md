# Native code's files on the tape

## The problem

A task that added episodes by h5py added them again in its replay ([F13](bugs/F13-native-readers.md)). Savepoints narrowed the gap and could not close it: one after each `close` made 300 appends take 34 s, and a death inside the library still repeated a row.
An undo log [lost rows](bugs/K253-undo-erased-rows.md), since it needed the replay to make them again.

## Options

| Option | Why, or why not |
|---|---|
| A cut ahead of each write | h5py holds the interpreter's lock as it writes, and a cut is taken with that lock. Nor does a cut hold a file that is open for both reading and writing. Not built |
| Undo | K253 and K254 |
| **Log each call with its outcome** | Nothing is ever taken back, so no row can be lost. The replay's reads come from the log too, so it asks for the same writes |

## The design

`crates/recorder/src/files`. A *session* runs from `open` to `close`. Each change is saved as begun, made, and synced; its outcome goes with the next save. A closed session is replayed on an empty file in memory.
An open one takes its locks, checks that the file is as it was left, is answered from the log, and goes on. The one change in doubt is repeated if it has a place, and looked for if it is an append.

- **The check matters.** Tasks that take turns at one HDF5 file would otherwise go on from a superblock that another had since rewritten. The outcome of the last write is never saved, so an attribute has the file's size and date after it.
- **A file that is begun afresh has only its opening and closing logged.** At first it was left out, and written again. With reads now replayed, that wrote a stale table over a later one: [F251](bugs/F251-replay-wrote-back-a-stale-table.md) again, and its test caught it.
  For the same reason any change that is not logged makes the step's reads real too.
- **A step is logged whole or not at all.** A map or another thread uses the real file, so a replay that had left out the earlier writes would give it a file that never was. Such a step says on its tape that it is unlogged, and is treated as before.
  So is a process once the claims of [K54](bugs/K54-restore-undoes-anothers-writes.md) have their detours, since the net cannot see those, and their undo would erase what the tape says is done.

## A library's thread

TensorBoard's writer outlives the constructor, and has no tape ([F123](bugs/F123-thread-of-a-library-wrote-again.md)). Its bytes could go in the log, but a replay of the calls hands it the same events anyway. So the file keeps a count of the actor's bytes, and what is both counted and found there is left out.
Each piece was needed. With the count alone there were 140 points for 100 steps, in two files, since the name has the PID. With an image after the constructor there were 120, since the times that the call had read were not saved. With those saved a plain actor was right, and a task and an async actor had 90 for 60 until the file followed the PID.

To match any beginning of a write lost a line whose time differed. A part now counts only at the file's end.

## What it costs

A task that opens an HDF5 file, adds a value and closes it took 71 ms for each of 100, against 13 ms before, on a machine at a load of about 90 with one disk for three nodes.

Tasks whose workers were killed three to six times, against the first release:

| | Before | Now |
|---|---|---|
| DuckDB, kept open, 40 rows | "table already exists" | Right in 3 runs of 3 |
| The same with large inserts | 44 rows | Right in 3 of 3 |
| DuckDB, opened for each row | 42 rows | 42, 40 and 43. The cause was not traced; its own threads would make the step unlogged |
| Two tasks that take turns at one HDF5 file | Both raised | Right in 11 of 12. One raised, likely since the other had changed the file while a dead session was open |

**A repeat that was not traced.** `threaded_actor_reopens_a_locked_file.py` once had five rows for four, in about twenty runs. A change by any other thread then ended logging for the whole process, even amid a replay, which could do that.
It now ends it only for steps that are running live. Thirteen runs since were right, which proves little.

**Two costs that tests caught.** To count a writable `open` as noise gave HDF5's probe an image in every call ([R96](bugs/R96-harmless-calls-each-saved.md)). So did reading the boot's ID for each file, which looked like the actor's own unrecorded read.

**A deadlock.** The save ahead of a write first waits for any cut that is due, and a cut needs the interpreter's lock, which h5py holds. Those two tasks hung in three runs of three. The lock is now given up for that wait alone.
So another thread may run while a library thinks that it has the lock, though only in a job that takes cuts.
