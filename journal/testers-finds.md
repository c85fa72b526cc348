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

Whole runs of the tests found five more that fixes had brought: a hang beside memory maps ([F1300](bugs/F1300-extension-lost-the-gil.md)), lost appends ([F1614](bugs/F1614-threads-lose-appends.md)), the return of F250 and of C2, and [tasks that failed after falling back from a chain](one-door.md).

**No tester has run anything against** the fixes numbered 1300 to 1311 (output snapshots), 1210 to 1218 (drains and displaced work), 1117 to 1127 (Ray's libraries and jobs) or 1600 to 1604, nor any other that came after `19f26a59`.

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

- A replay may be shown a dead machine's `SLURM_TMPDIR`, or an old credential, now that variables are recorded.
- `dict.fromkeys(a_set)` probably escapes R1404's fix.
- A loan of the GIL may stall for 20 s if a held thread has a lock that the cut needs.
- A submitted script that reloads a module of its `working_dir`, and a forked child that uses inherited refs.
- A generator with `retry_exceptions` mixes two attempts' items, with a warning.
- A deterministic result that depends on `get_node_id()` is left to lineage.
- `upwell stop` may signal a reused PID in a restarted pod. A node that is taken for dead during a drain exits with 0.
- `effects/machine.py` records no errors, and forgives another machine's cores only during a replay.
- An output waits for memory without limit, even if its own worker has taken it all.
- Any command turns off the repair of a `working_dir` that has lost only some files.
- M1215's move looks at a machine's total resources, not its free ones. In one trial no move was made at all.
- A node that has a copy of any waiting shard may end at SIGTERM without handing over its healthy ones (O1210).
- Calls that are held back for a checkpoint may hang if its copy stalls. A long inherited backlog may starve groups (M1218).
- `forget --all` forgets a voter that is only slow to boot (O1213).
