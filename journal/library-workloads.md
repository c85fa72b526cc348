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

Not traced, and seen on `2bf452a4` or later: `LoguruRotation-async-storm` loses lines, `TensorStoreCounts-task-storm` counts twice, and so did `LargeMap-actor-storm` in one run. All three are silent.

## Wrong guesses

- **That every workload could be given its folder.** That one `mkdir` kept all from snapshots, and hid every other failure. It is now made on first use.
- **That a node with no cores runs nothing.** An actor that needs none ran there, and wrote to the host's `/mnt`. That node now has disks of its own too.
- **That a thawed worker makes at most one more write.** With 20 ms or so between writes it made none. With almost none it made 5 to 14, into a version that its successor had since confirmed.

## The run on `1f70f71f`

These have no ID yet, and none was traced.

| Case | What happens | Runs | On `92083cef`, in one run |
|---|---|---|---|
| `Hdf5Buffer-async-storm` | The actor dies, since "another process" is said to have written to its file. There is none | 3 of 4 | Exact |
| `ShellRows-task-storm` | Commands have appended three to six rows too many, mostly with no warning | 4 of 4 | Two, with a warning |
| `LargeMap-task-storm` | `WorkerCrashedError` | 4 of 4 | A wrong answer |
| `ShellSession-actor-storm` | The shell keeps another value than it had told, and nothing is said. The disk had just been full | 1 of 4 | Not run |
