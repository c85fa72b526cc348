# Workloads on real libraries

**The problem.** The ordinary programs were right, but they share one disk, each has one kind of host, and the fixes were made with them in view.

**The design.** A workload is a class with `step` and `finish`. The harness of the ordinary programs runs it in any of five hosts, under any of five plans of faults. It is judged against a twin, or else what it kept against what it told.
Of the workloads, 24 had been run before. The others were new to the engine.

**The first run,** of `storm` on `92083cef`, in a plain actor, an async one and a task: 46 of 148 cases were wrong. Three of those were a mistake in a workload, and three a command that was under way, which no engine can settle.
Of 32 cases of the failing workloads that were then run on the first release, 26 were wrong there too.

| What it took | What it found |
|---|---|
| A folder on the machine's own disk | [F690](bugs/F690-rebuilt-files-differ.md), [F801](bugs/F801-own-folder-prevents-snapshots.md) |
| Freezes, after which a job meets its own stale files | [F691](bugs/F691-back-on-an-old-disk.md) |
| A death just after a recovery | A moved job that waited for ever for its own LMDB lock. That is fixed |
| A new library | [F800](bugs/F800-native-update-is-made-twice.md), [R803](bugs/R803-restored-watch-sees-no-file.md), [R804](bugs/R804-race-in-a-librarys-pool.md), [R805](bugs/R805-threads-id-differs.md) |

Once images held children, 38 of 39 cases with child processes were right, and the other ran out of time.

## Wrong guesses

- **That every workload could be given its folder.** That one `mkdir` kept all from snapshots, and hid every other failure. It is now made on first use.
- **That a node with no cores runs nothing.** An actor that needs none ran there, and wrote to the host's `/mnt`. That node now has disks of its own too.
- **That a thawed worker makes at most one more write.** With 20 ms or so between writes it made none. With almost none it made 5 to 14, into a version that its successor had since confirmed.

## The cases that were wrong on `1f70f71f`

Each cell is one run, of `storm` or of seven plain deaths. The last column is of some commit after the fix, and not always of every host.

| Workload | Bug | On `af1d8923` | After its fix |
|---|---|---|---|
| `LargeMap` | [F941](bugs/F941-own-large-map.md), and F6 in an async actor | Wrong | Exact in three hosts |
| `XgBoostRounds`, `FaissMemory` | F800 | Wrong | The first was exact |
| `RocksDbTotals` | F801 | Wrong | Exact |
| `LoguruRotation`, `ShellRows` | F865 | Wrong | Exact |
| `OptunaJournal` | R805 | Wrong in a task | Exact in an actor |
| `TelemetrySpans`, `ZeroMqAdder` | L7 | Wrong, but for the first in a task | Exact |
| `WatchedFolder` | R803 | Wrong | Exact |
| `UvloopInThread`, `DaskThreads`, `TrioNursery` | R804 | Wrong | Exact |
| `Hdf5Buffer-async`, `NpzSpool-async`, `ShellSession-actor`, `TensorStoreCounts-task` | Never traced | Exact, and all but the second under `siege` too | They fail too seldom for a run to show a fix |

## What the fixes broke

On `02d39e46`, 63 workloads ran under `storm`, each in one host that was drawn at random. Of these, 59 were exact.

| Case | What happened |
|---|---|
| `FastApiAdder-async` | Each restore crashed in uvloop. It was exact once the net refused `io_uring` |
| `ShelvedVisits-task` | `filelock` took the restored process for a fork. It was exact once [a library's PIDs compared equal](bugs/L7-stored-process.md) |
| `GrpcAdder-task` | [K943](bugs/K943-own-connection-is-reset.md) |
| `ReloadedRegressor-async` | [F942](bugs/F942-own-file-comes-back-empty.md) |

So a job that was right by replay may be wrong by a cut. After a change that gives more jobs cuts, run the cases that were right, and not only those that it was meant for.
