# What each batch of testers found

The testers are models that had not written the code. A row counts programs, and a few programs share a cause. Each is counted under its worst kind.

| Commit | Part | Programs | Lost or wrong | Repeated, or a dead actor | Hangs | Errors and other promises | Plain use or one fault | Brought by a fix |
|---|---|---|---|---|---|---|---|---|
| `9dd278cd` | The core, by a record of requests | 22 | 13 | 2 | 3 | 4 | 21 | |
| `9dd278cd` | The operator's tools | 16 | 6 | 1 | 5 | 4 | 9 | |
| `9dd278cd` | Clients, Tune, Train and RLlib | 16 | 7 | 5 | 1 | 3 | 16 | |
| `19f26a59` | Fixes to files, SQLite, lineage and copies | 11 | 8 | 1 | 0 | 2 | 9 | 7 |
| `19f26a59` | Fixes to recorded inputs, one run each | 5 | 1 | 3 | 0 | 1 | 5 | 2 |
| `19f26a59` | Fixes to plain use | 8 | 8 | 0 | 0 | 0 | 8 | 4 |
| `5b4d25da` | The core, by a record of requests; recorded inputs | 14 | 7 | 3 | 0 | 4 | 14 | 5 |
| `5b4d25da` | The operator's tools, drains and lost shards | 12 | 3 | 1 | 5 | 3 | 9 | 3 |
| `5b4d25da` | Clients, helper classes, Tune and Train | 11 | 7 | 0 | 2 | 2 | 10 | 1 |
| `ad0f71fd` | Fixes to links, voters, drains and cuts | 7 | 4 | 1 | 1 | 1 | 2 | 4 |
| `ad0f71fd` to `dc04cc2b` | Fixes to files, variables and inherited state | 19 | 8 | 5 | 0 | 6 | 19 | 12 |
| `ad0f71fd` to `dc04cc2b` | Fixes to plain use | 20 | 9 | 0 | 2 | 9 | 20 | 14 |
| `fcb605f8` | The core, by a record of requests; scheduling, memory and process groups | 19 | 3 | 3 | 6 | 7 | 19 | Not compared |
| `fcb605f8` | The operator's tools, upgrades and clocks | 7 | 2 | 3 | 1 | 1 | 6 | 3 |
| `fcb605f8` | Clients, by ordinary programs | 10 | 8 | 1 | 0 | 1 | 10 | 7 |
| To `9243af9c` | Fixes to files, maps and SQLite | 6 | 1 | 2 | 0 | 3 | 6 | 4 |
| To `5898ed70` | Fixes to inherited state, cuts and process groups | 7 | 4 | 1 | 0 | 2 | 6 | 6 |
| To `4a7a3b4f` | Fixes to classes and children | 14 | At least 8 | | | | 14 | At least 7 |
| `12cf5092` | The core: scheduling and memory kills | 8 | 0 | 1 | 5 | 2 | 8 | At least 5 |
| `12cf5092` | The operator's tools, and clocks | 4 | 3 | 0 | 0 | 1 | Not counted | Not compared |
| `12cf5092` | Clients: files, locks and SQLite | 8 | 5 | 0 | 3 | 0 | 8 | At least 1 |
| `9926c653` | Fixes to files, maps and snapshots | 4 | 2 | 0 | 1 | 1 | 4 | 2 |
| `9926c653` | Fixes to plain use | 2 | 2 | 0 | 0 | 0 | 2 | 2 |
| `92e69a1c` | The core | 8 | 6 | 0 | 1 | 1 | Not counted | |
| `92e69a1c` | Clients | 18 | 16 | 1 | 0 | 1 | Not counted | |
| `92e69a1c` | The operator's tools | 7 | 3 | 0 | 2 | 2 | Not counted | |
| `f572fe7f` | Fixes to the core and its limits | 8 | 2 | 0 | 4 | 2 | Not counted | 4 |
| `525c713e` | Fixes to files and threads | 15 | 12 | 1 | 0 | 2 | Not counted | 10 |
| `4a6d6a4e` | Fixes to jobs, packages and pickles | 15 | 6 | 2 | 3 | 4 | Not counted | 9 |
| `4a6d6a4e` | Fixes to mending and the core | 11 | 6 | 1 | 1 | 3 | Not counted | 4 |
| `5e5f5be2` | The fixes of those finds | 8 | 5 | 2 | 0 | 1 | Not counted | 6 |

From the rows that end at `dc04cc2b` on, the kinds were counted from the testers' summaries. A bug that was brought by a fix and mended the same day counts too.

Whole runs of the tests found five more that fixes had brought: a hang beside memory maps ([F1300](bugs/F1300-extension-lost-the-gil.md)), lost appends ([F1614](bugs/F1614-threads-lose-appends.md)), the return of F250 and of C2, and [tasks that failed after falling back from a chain](one-door.md).

**No tester has run anything aimed at** the fixes that came after `5e5f5be2`, among them F7413 to F7420, O7609 to O7613 and U7801 to U7810, nor at `6937bfb4`, `4ada0354`, `bac1921b`, `25a52efd` and `d1d1b200`.
In 0.3.0 the same held for those after `9926c653`, among them F5, R2600, R2601, F2655, F2706 to F2709 and F2850. Those for K2550, F2402, N861, O2302, F123, U2651 and M2801 to M2803 have only been read, and `upwell retry` was not tried.

## The promise check before 0.4.0

| Commit | Seed | Run | Result |
|---|---|---|---|
| `92e69a1c` | 11401 | On disk | B1 and E41 broken by one job, probably by S7002 |
| `92e69a1c` | 11402, 11403 | Running ahead; in memory | Held |
| Before `fdd7399e` | 7601 | Jobs, for 120 s, by their fixer | Held |
| `fdd7399e` | 7602, 7603 | Jobs, by their fixer | B2 and E41 broken: jobs were still queued, parked or paused at the end. The queue was moving on four busy cores, so slowness is likely, but not proved |
| `5e5f5be2` | 92249 | The observer, running ahead | One line was overtaken (M7313), as in 0.3.0 |
| `5e5f5be2` | 92250 | Stopped after four whole rounds, with 60 faults | B2, B3 and E41 broken by a refused `--reload`, since fixed. So no mend was checked. Four faults never struck |

## The last wide run before 0.4.0

At `ae9fa40f` and just after, at a load of 50 to 85. `make test-long` was not run.

| What failed | Then |
|---|---|
| `test_random_files.py`, seed 222 (F7734) | It fails each time: two folders that should be gone are there after a node's death and a worker's |
| The same, seed 804 (F7734) | A file was empty after a node's death and a blackout. It was right when run alone |
| S7209's program | Nothing answered after the stop. That is S7215's outcome; load may have spread the signals |
| M7306's program | A task that fetches timings raised, since a reboot took the file that it had open. That looks like M7314 |
| `test_random_threads.py`, `script11` | The script diverged, with an error, after two snapshots could not be taken. Not traced |
| One each in `test_appends.py`, `test_obstacles.py` and `test_crashes.py` | The first and last passed when run alone. The last is slow for its many replays |
| `test_unknown_outcomes.py`, `by_sqlite` | [Its count was changed](changed-tests.md#from-60fb70e5-to-5e5f5be2) |

## The promise check at `cd0167db`

By a tester who had written no fix, with nothing skipped, at a load of 80 to 140.

| Seed | Run | Requests | Faults | Result |
|---|---|---|---|---|
| 50001 | On disk | 8,658 | 78 | Held. D41 was not checked |
| 50002 | In memory | 9,759 | 78 | B5, E3 and E12 broken by a pickled actor's SQLite row (R540) |
| 50003 | Running ahead | 9,583 | 75 | B5, D9, D23, E5, E6 and E9 broken by [F2900](bugs/F2900-forks-store-twice-after-a-blackout.md). D51 and D56 were not checked |
| 50004 | `power_cut.py` | 905 checks | 30 | Held |
| 50005 | Aimed at F2900, with no blackouts or kills of workers | 2,082 | 21 | Held |
| 50006 | Aimed at F2900, with them | 2,795 | 26 | Broken by it |

## The promise check at `12cf5092`

| Seed | Broken | By |
|---|---|---|
| 49001 | B3, B5, E2, E6, E12 | A warm worker's fork (R2752, since fixed), and a pickled actor's unfinished call (probably R540) |
| 49002 | Those, and D23 | The same |
| 49003 | B5, B7, D28, E2, E8, E9 | Two submitted scripts that ran again with new native draws. That fits O2302, since fixed, but 48 aimed kills did not repeat it |

Two more runs, of `child-map:*` alone, broke too: one by F2655, since fixed, and one by an actor whose constructor met four kills.

## The promise check at `fcb605f8`

The machine's load reached 270. The fixes for `child-map` and the script (O2302) came later. A run after the first of them broke once more, on `child-map:coroutines:native`, and none has followed the last.

| Seed | Run | Result |
|---|---|---|
| 48001 | On disk | Held |
| 48002 | In memory | Broken by `child-map` |
| 48003 | Running ahead | Broken by `child-map`, a pickled actor's SQLite row, and a script that ran again from its start |
| 48004 | `child-map:*` alone | Broken |
| 48005 | `one_stays_down_after_blackout` | B9 held. Broken by `child-map` |
| 48006 | `power_cut.py` | Held |
| 48007 | On disk, for 200 s | Held. Five faults never struck |

## The tests on an overloaded machine

At `bea27e85` the wide queue ran beside the other stages and other work, at a load of about 150, and 28 of its tests failed. Three had causes that were found: F2555, a changed interface of the script's actor, and a new case that its tracer cannot judge.
The rest ran out of time. Of those, 22 were run again at a higher priority and were as expected, and six of seven that were compared were as fast as at `fcb605f8`. Starved workers are the likely cause, which is not proved.
On Python 3.10 and 3.14, eight more ran out of time. One was R2556, and in one a script with a savepoint began twice, which was not traced.

## The promise check at `5b4d25da`

Seeds 47001 to 47006 ran 28,448 requests under 264 faults, in all three modes, with nothing skipped. Seed 47003 was stopped after one round, and 47006 struck the faults that it had missed.
Only two kinds broke promises. `child-map:*` broke B5, E5, E6 and E9, and D23 once. `one_stays_down_after_blackout` broke B9.

## The promise check at `9dd278cd`

Only the first run lasted until every fault had struck.

| Seeds | Load | Result |
|---|---|---|
| 46001, 46002 | Without the known bugs' kinds; on disk and in memory | Held |
| 46003 | The same, running ahead | Broken: a script's LMDB rows were written twice (O1303) |
| 46004 | Every kind, on disk | Held |
| 46005, 46006 | With the known kinds; running ahead, and in memory | Known bugs, and a lost call (R1302) |
| 46011 | Jumping clocks | Void: the tester's own shim crashed workers |
| 46012, 46014 | Jumping clocks; slow disks, and drivers with no node | Held |
| 46017 | Limits of 900 MB | B3 and D1 broken |
| 46021 to 46023 | The tester's own load and checker | D40 broken once, and E14 twice |

Upgrades held through 18 kills. `upwell retry` is still untested, since no shard could be quarantined.

## Leads

- After a recovery, the collector seemed to stay paused for the rest of a call with threads or coroutines. Cycles grew to 400 MB, against 10 in 0.3.0.
- A task's daemon thread whose target is native made its first write wait 2 to 3 s.
- A recovered task raises `EBADF` if a removed file is its command's standard output.
- `--reload` judges a helper's method calls by their names, so a user's `mean` or `copy` that has an effect may be repeated. A job whose paused step was killed stays listed as paused. Only `get` reads again a value of a class that an edit has added.
- Each failed once under load, and was not traced: O290's program, `test_a_task_adds_to_a_map_once`, and the `daemon` and `Loader` cases of `test_trees.py`.
- Two finds about logs across an upgrade were fixed without their programs being added.
- A loan of the GIL may stall for 20 s if a held thread has a lock that the cut needs.
- A deterministic result that depends on `get_node_id()` is left to lineage. That is a false declaration, which gives an error. To copy such results would end lineage for the main job, whose tasks ask only for their trace.
- `effects/machine.py` forgives another machine's cores only during a replay.
- An output waits for memory without limit, even if its own worker has taken it all.
- M1215's move looks at a machine's total resources, not its free ones. In one trial no move was made at all.
- A node that has a copy of any waiting shard may end at SIGTERM without handing over its healthy ones (O1210).
- Calls that are held back for a checkpoint may hang if its copy stalls. A long inherited backlog may starve groups (M1218).
- `child-map:task:plain` once stored three times in a freeze. It did not in 32 tasks through freezes and 32 through deaths, but cuts that held a living fork could do that (F6).
- Three outcomes of [the sweeps](sweeps.md) are not traced. Nor is it known whether a log of format 35 or 36 rebuilds ordinary files on a new disk (as in F2450).
- Leases on names rest on clocks: three copies whose clocks stop together could find a killed actor.
- The tester's program for a node that is killed during a drain no longer gets as far as its kill, so nothing has shown that half of O1802's fix.
- An epoch of a `DataLoader` with two new workers takes 6 to 10 s in a task, however little it loads, at a load of 100.
- A file that was deleted from an unpacked `working_dir` was once missing from the next call. `down` and `up` once suggested `declare-lost` for nothing.
- After an upgrade, an actor with SQLite from `889bb94` once crashed four times and died, and one from `9dd278cd` was silent for 50 s.
- An ending actor does not finish a `GzipFile` that is in a cycle, in a global, or, if it has threads, inside another attribute. A dropped actor that is recovered may flush into a file that has been replaced.
- A class's digest misses functions' attributes, and the contents of subclasses with pickling hooks.
- `dup2` of a file that is open for updates onto standard output gives `EBADF` after a recovery.
- The sweeps had two errors of LMDB, one mismatch of dbm and one timeout of SQLite in 7,519 trials. None was traced.
- A displaced actor made a neighbouring task raise `OutOfMemoryError`. A freeze that outlasts a process group's timeout breaks it.
