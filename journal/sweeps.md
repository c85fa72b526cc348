# A fault at every system call

**The problem.** Each way of losing a change to a file had been found by a program that happened to die at the right moment. A first sweep stopped at Python's own calls, and so never inside SQLite, HDF5 or the engine's hooks.

**The decision.** A tracer stops the worker ahead of its nth call that changes a file (`tests/bugs/tools/tracer.py`). Each of 24 kinds of change runs so as a task, as an actor and with output snapshots, and must end as it does in plain Python.
The worker is killed, or its machine is lost with its disk, or the disk drops what was not synced. A fourth sweep fails each sync. `make sweeps` runs them all.

`strace` counts each kind of call apart, and a seccomp listener would clash with the one that children have. The thread that takes snapshots is traced only from a failed sync until that is made again, since one task otherwise took over 100 s.

| Sweep | Found |
|---|---|
| A killed worker | [F2102](bugs/F2102-script-is-run-again-whole.md), [F2104](bugs/F2104-death-just-after-a-native-write.md) |
| A lost disk | [F2106](bugs/F2106-own-link-passes-for-anothers.md) |
| A power cut | [F2103](bugs/F2103-torn-appends.md) |
| A failing sync | [F2105](bugs/F2105-native-sync-fails-in-silence.md) |

**The second run** made 7,519 trials on `fcb605f8`, in 270 of the 273 combinations, at a load of up to 250. DuckDB's three had no result under one of the faults.

| Sweep | Wrong | Since |
|---|---|---|
| A lost disk | A WAL database, in 17 trials | [F2400](bugs/F2400-database-parted-from-its-journal.md) |
| A lost disk | `count_in_lmdb` as a task raised `NondeterminismError` at calls 13 and 14 | Not traced |
| A failing sync | 34 trials with snapshots neither raised nor were seen to sync again | [F2105](bugs/F2105-native-sync-fails-in-silence.md) again. A failed `fdatasync` of an open file gave its snapshot up with no warning. Those syncs now warn as the others do, and this sweep was not run again |
| A power cut | `update_a_dbm` with snapshots left other files at call 20 | Not traced. Six more runs were right |
| A power cut | `migrate_a_database` as a task gave no result in 60 s at call 61 | Not traced |

Since the tracer follows the second sync, the failing syncs with snapshots have been run again for each kind. Only `drain_an_inbox` is still counted wrong, in one or two trials of 16, though its outcome is right.
The likely reason is that a routine savepoint's sync of a folder fails, and no other is taken before the trial ends. That was not traced.

**What it cannot see.** Children's calls and stores to maps. Any sync commits all of ext4's metadata, so a folder that was not synced is mostly hidden by the trials beside it.

## Assumptions that a review doubted

Programs are in `tests/bugs`, and kinds in its `tools/file_changes.py`.

| In truth | Test | It showed |
|---|---|---|
| `fsync` fails, and says so once | `storage/each_sync_fails.py` | F2105 |
| A copy's folder and a rename's source need syncs | `files/wrong_folder_is_synced.py` | No longer |
| Equal `st_dev` does not allow a rename | `files/moved_folder_lands_inside_itself.py` | F1500 |
| Cloned volumes have one ID | `disks/cloned_disk_passes_for_the_same.py` | F1533 |
| `/sys`, affinity and `sysinfo` change | `identity/actor_reporting_sysfs_dies.py`, `core_count_applies_calls_twice.py`, and `tests/recovery/test_surroundings.py` | R1402 |
| So does `getcpu` | `identity/reply_names_its_core.py` | R2110, which is open |
| An extension counts on keeping the GIL | `concurrency/extension_loses_the_gil_in_a_write.py` | F1300 |
| `PyGILState_Check` is always true after a subinterpreter | `concurrency/subinterpreter_confuses_the_gil.py` | F2108 |
| `copytree(a, b, True)` means `symlinks` | The kind `copy_a_folder` | F1500 |
| `rmtree` compares `lstat` with `fstat` | The kind `publish_a_folder` | No longer |
| `WITH … UPDATE` writes, and an upsert keeps `lastrowid` | The kind `commit_lone_statements` | F1513 |
| A default commit does not outlast a power cut | `sqlite/power_cut_undoes_a_commit.py` | F1511 |
| A reader that closes last removes the WAL | `sqlite/reader_removes_the_wal.py` | No |
| A disk may be full during a rebuild | `disks/rebuild_meets_a_full_disk.py` | No longer |
| DuckDB and `flock(LOCK_NB)` meet their predecessor, and so does h5py as it makes its file | `files/paused_nodes_worker_keeps_other_locks.py` | No |
| An HDF5 file is cut off as it is made | The kind `make_and_extend_hdf5` | F2103, F2104 |
| DuckDB's rows have keys from native code | The kind `add_drawn_keys_to_duckdb` | F2103, F2104. Other keys were once seen after a freeze and a restored backup, which was not tried again |
