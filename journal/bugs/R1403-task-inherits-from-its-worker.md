# R1403: a task's calls rested on what earlier tasks had left in its worker

**Found by** the tester of the listed bugs. [R2](R2-calls-applied-twice.md) had been called closed.

**How it showed.** A task drew 5 from its module's counter, and told an actor. Its replay drew 0, and the actor had both.

**Cause.** To read a global makes no system call, so nothing recorded it or asked for a snapshot.

**Fix.** `run/inheritance.py`. Each of the user's variables has a fingerprint from when its code was loaded: globals, attributes of classes, closures, defaults and cached results.
Ahead of its first output, a task on a used worker compares those that its code can reach by name. If one differs, the task takes output snapshots. The data of a module whose import read a clock, entropy or a file always counts as changed, but for constants that stand in its source: those had made a fan-out six times slower. So does a variable that holds an extension's object, such as `MjData` or a `torch.Generator`. The tester of this fix found both.
A replay that finds any such change gives its worker up, at no cost in retries. The environment variables that imports have read are logged again by each task.

**Rejected.** To record the variables, and set them in the replay, takes no snapshot. But a flag that says "set up already" would come back without what it stands for.
To count any filled `functools.cache`, or a list of idle threads, as a change would give the main job snapshots.

**Tests.** `run/warm_counter_applies_a_call_twice.py`, and `tests/recovery/test_inheritance.py`.

**Cost.** A task that keeps a cache in a global, and makes calls or changes, waits for a snapshot at each. A task with no output pays nothing. Not measured.

## Second fix

| What was missed | Now |
|---|---|
| A change that the task undoes before its first output | The outermost parts of each variable are compared as the task begins |
| Code that comes in an argument | It counts among what the task can reach |
| A change in a tensor, or behind an inner object's pointer | A tensor is compared as an array is. A value with an extension's pointer inside counts as changed |
| The globals of an installed package | Those of a package that is not known are compared too, as for a pickle |
| A cached result that rests on a draw, a clock, a file or a call | The slot of the cache's type is wrapped, and says whether its thread read any input during a miss (`crates/recorder/src/inputs/cache_fills.rs`) |
| A cached object that the very task which made it has changed | Its fingerprint is taken at the miss |
| A cached PID, host name, node ID or variable | Each later task logs those again. The main job caches its node's ID, so they must cost no cut |
| Later tasks of a worker whose replay was told those of a dead one | That worker ends with the task |

To wrap each cached function was rejected, since that would use up Python's limit on recursion sooner.

**Cost.** Every task on a used worker pays for the quick comparison, even with no output. On a busy machine a worker's time for an empty task went from 30 to 34 µs, with an array and a list as arguments from 64 to 100, and for the main job's undeclared draw from 26 to 300. One that uses an unknown package also compares all of its globals, ahead of its first output. One that makes a call, and uses a cached result that was read from a file, takes 35 ms and not 7 (one run, on a busy machine).

**What is left.** What native code, the standard library or a known library keeps, such as a setting (`run/librarys_setting_is_not_seen_as_inherited.py`). They fill caches all the time, so to compare them would give every task cuts.
Also a change deep in a large value ([R2009](R2009-fingerprints-crash-and-miss.md)), a cached result of PyTorch's generator, or of a function that opens a raw descriptor, and code that comes by `get`.
The matcher's guesses stay for those, for GPUs, and for the first release's tasks.

## Third fix

The search failed open: at each of its limits it said "unchanged". Now what cannot be compared counts as changed.

| What was missed | Now |
|---|---|
| A change deep in a large value | Up to 16 MB or 4,096 objects are compared whole. A larger value takes cuts |
| Native code that is not known, or `ctypes` | It takes cuts, by the test that refuses an actor's pickle |
| Code that comes by `get`, a registry or a computed name | The variables that no task names are compared for every task. A change there shows that the names have missed some code |
| A library's setting, or the working folder | Those that a pickle saves are compared (`run/inherited_settings.py`). What an import sets does not count, since a replay imports too |
| An assignment to a library's attribute, or a function that registers something | Once any task's code has one, that worker's tasks take cuts |
| A `ContextVar` | Its value is in its fingerprint |

**Cost.** A used worker's first call in a task took 0.9 to 1.7 ms of its processor, where it took 0.5 to 0.7 (one run of each, at a load over 100). A task with an output compares its large globals again, which [R2009](R2009-fingerprints-crash-and-miss.md) had found to take up to 200 ms.
Tasks that used logging, Gymnasium, pandas, Matplotlib, scikit-learn or PyTorch in plain ways took no cut.

**Two suspicions.** The main job's rollouts are deterministic, and its other tasks make no call, so none is compared thoroughly. A trace of it had no cut. The chaos load's `witness` writes to a raw descriptor, which is the only reason that its trace gives.

**The tester of the core found two faults in this fix.** To read the context of `decimal` made it, so a later change to `DefaultContext` was ignored (`replay/default_decimal_context_is_ignored.py`). It is now read in a copy.
And a replay need not import what an earlier task did (`run/setting_from_anothers_import_is_inherited.py`). What a user's module sets as it is imported now counts for each function that does not lead to that module.

## Given up

Nothing shows whether a call rests on a library's memory, and to compare all of it costs more than a short task. So what is left [raises](../raising-on-divergence.md), with its calls applied once. `checkpoint="every_output"` gives the right result.

## Files

A second reading found that such a task raised only if a call differed. One that just wrote the value down was silent. Now the log has a checksum of what a task has written to each file, and a replay that differs raises (`replay/checksums.py`, `files/inherited_state_is_written_to_a_file.py`).
Of sixteen tasks that logged a PID, an address, a time, a set or the like through a kill, fifteen stayed right. The other read the machine's own clock behind the stand-in's back, and raises.

The main job does just that, so appends by `os.write` are not compared. Nor is a task that has used `unrecorded(saves=False)`, which is meant for timings (`replay/task_that_logs_timings_goes_on.py`). A replay cannot tell such a line from one that matters.
Names are not compared either, unless a draw was noticed.

**Wrong turn.** To compare only writes that end at the same size missed every value of another length.

A second reading of the comparing of writes killed 26 tasks that had written something harmless, such as an archive, a log's record or an address. Two raised, and had not before: those that wrote `os.getpid()` and `os.getloadavg()`.

A second reading wrote 26 kinds of harmless thing through a kill. Two raised: a PID and the load average, each by a function that the driver had pickled under the name `posix`. Those are recorded now, and all 26 go on.
