# Workers run ahead of the log, behind the gate

**Problem.** A task waited for a save at each `remote()`, and for another at each `get`. In the main job that was most of a step's overhead, and it left 41% of the cores useful.
[`--run-ahead`](running-ahead.md) removes both waits, but an outside observer can tell: it found about 90 leaks in a run. So that could not be the default.

**Decision.** A worker goes on from its submissions at once, and reads its own node's unsaved values. It dies with the unsaved tail of that log, so only what it shows to others matters.
Each such act waits at [the output gate](output-gate.md) until all that the worker knows is saved. A driver outlives its node, and so still waits. `UPWELL_WORKERS_WAIT=1` on a node has its workers wait too.

| Part | Where |
|---|---|
| What a worker knows, and what it withholds from its program | `session/src/lead.rs` |
| Who is shown what, and when it is told that this is unsaved | `node/src/shard/execution/lead.rs`, `log/visibility.rs` |
| The calls that wait | `interpose/src/x86_64/lead.rs`, `recorder/src/nondeterminism/output_gate.rs` |
| The ways past the gate | `interpose/src/x86_64/sharing.rs` |

The log's records are unchanged. The node says `MayRunAhead` once, and `Unsaved` ahead of any reply for which a worker would otherwise have waited. The gate asks `AwaitSave`.

## What it gains

By itself, on a quiet machine of 32 cores: the median (range) of three runs in turn, per second. None of these shapes writes a file.

```sh
UPWELL_WORKERS_WAIT=1 python -m benchmarks.shapes --nodes 4 --seconds 1.5 SHAPE...    # and with 0
```

| Shape | Workers wait | They run ahead |
|---|---|---|
| `nested` | 14,206 (13,857 to 14,697) | 210,151 (207,988 to 213,885) |
| `chain` | 2,365 (2,076 to 2,460) | 13,882 (12,858 to 13,914) |
| `fibonacci` | 4,529 (4,470 to 5,566) | 9,437 (8,159 to 9,658) |
| `comb` | 730 (654 to 747) | 1,325 (1,325 to 1,418) |
| `returned_refs` | 6,278 (5,741 to 6,406) | 8,146 (8,079 to 8,223) |
| `hot_buffer` | 3,389 (3,295 to 3,678) | 3,675 (3,463 to 3,947) |
| `stepped_actors` | 1,745 (1,550 to 1,807) | 1,737 (1,695 to 1,805) |
| `one_at_a_time` | 2,094 (2,070 to 2,102) | 1,774 (1,728 to 2,277) |

The last three gain nothing. The last was slower in two runs of three, which was not traced.

A task that steps an actor on its own node took 0.30 ms a round, against 2.0 to 3.6 with waiting, and 2.7 while it was exposed. Those are medians of 300 rounds, in one run on a crowded machine.

The main job appends a line at each step, so it gains only together with [appends that do not wait](node-appends.md). On a quiet machine the two took it from 41.8% useful (35 to 43) to 54.3% (51.5 to 54.7), in three runs each.
The trial had reached 64%. Running ahead alone was not timed on it again: in the trial that gained nothing.

## The holes of the trials, and what closed each

| Hole | Now |
|---|---|
| Memory that others read with no system call | The worker is *exposed* while it has a writable shared map, and for good after `shmat`, `vmsplice`, asynchronous I/O or zero-copy sends, or with no net. The call that exposes it waits first |
| A blocked write sends what its buffer holds later | It is exposed while any write to others is under way |
| Handlers that cannot be postponed | A native one for `SIGPROF` or `SIGURG` exposes it. That of a fault tries for the session's lock for a second, as its last words do, and then waits like any thread |
| A change that the save depends on waits for good | `AwaitSave` waits only for the log as it was when that worker last added to it, or was told anything. It used to wait for the log's end |
| A submission that is held for a cut, which `AwaitSave` overtakes | The gate [first waits for that cut](task-turns.md#running-ahead-of-a-cut) |
| An image of an older engine | A restored worker is taken for one until it says `KnowsLead`. The node holds its reads, and any call that a worker has gone on from |
| An observer of files makes a change itself, before the gate is asked | The lead is awaited ahead of the observer too |
| A program with `--run-ahead` has no gate | It is sent no other program's unsaved call. A warm worker still waits for what its earlier tasks have learnt |

An exposed worker's session withholds each reply that follows an `Unsaved`, and its submissions wait. That is one place, in the deterministic core, and it needs no word to the node. So the state may change with each system call.

An exposure ends at `munmap`. An anonymous map, or one of `multiprocessing`'s semaphores, counts only once a child has been started, so tqdm's lock costs nothing.
A worker that uses a GPU should be exposed by the device's maps. That was not run.

**Left.** The scale simulator's workers still wait. A fault's handler that has interrupted the holder of the session's lock passes, and so does glibc's complaint of a damaged heap. Debuggers, core dumps, a process's name and the dashboard can show unsaved things.

## What waits as before

- **Declared code,** since lineage must find what it has read.
- **A submission that no step makes,** since its maker is told if it is refused.
- **One submission or put in each 32 MB,** with 1 kB for each. A loop that puts large values and drops them would otherwise fill the store, since its releases queue behind the copying.
- **A large value** is still copied before its record is made. A program with `--run-ahead` copies only those that outlive their entry of the log.

## Options not taken

None of these was built again. The figures are from earlier trials.

| Option | Why not |
|---|---|
| Every reply counts as lead | A write after the read of an old value would wait for a save. `Unsaved` costs a few bytes in a write that is made anyway |
| The client waits for the log's end wherever it hands a value over | An exposed worker took two saves a round for one (26 ms for 12), and each new way to read needs its own wait |
| An exposed worker tells its node to show it only what is saved | That spares it a round trip to the node. But a task's arguments are gathered before its worker is chosen, and a blocked write begins and ends too often |
| Copy the buffer of a blocked write | It may be of any size, and a write that an image has interrupted goes on from the program's own |
| Gate the workers of `--run-ahead` too | Its users have chosen not to wait there |

## Evidence

- **The simulator** (`cargo run --release -p upwell-sim -- --gates`). Workers act on the outside, become exposed, and are restored as older engines, through every kind of fault, and beside cuts, appends and programs with no gate.
  What a worker has read or submitted is judged in full as its next act passes the gate. Each of six planted bugs (`GATE_BUGS`) was caught within 400 seeds.
  Two at first seemed caught for a flaw of the simulator's own: its older engines went on from cuts by this engine's session.
- **The model** has a task read unsaved replies and show them, through two failovers. With the gate taken away it contradicts the actor. At first it did not, since the task could read only when the log had room for its next record.
- **Real processes.** `tests/test_workers_ahead.py` freezes the backups, sees that the worker has got ahead, and watches twelve channels.
  An outside observer of 369 tasks, actors and scripts through nine kinds of fault saw nothing early or lost, on each of three seeds.
- **A second reading** tried 7 kinds of runner, with threads, event loops, native threads and handlers, on 18 channels. Of the 126, 79 ran ahead and none showed anything early. The same program finds leaks with `--run-ahead`.
- **The programs of `tests/bugs`,** but for the heavy ones: 8 of 1,370 failed on a crowded machine. None was traced to running ahead. Three failed as well with waiting, and one of those was [a stall](bugs/F4400-cut-waits-for-its-waiter.md).
  `child_adds_to_a_map_twice` ran out of its 40 s once. It then failed in 2 of 40 more runs, both beside a build, and in none of 22 with waiting. Starved of cores, it [times out alike in both modes](bugs/F6-memory-maps.md#a-recovery-that-outlasts-its-programs-40-s), and then answers rightly.

## All of it together, beside 0.2.0

`benchmarks.training --nodes 4 --seconds 15 --seed 1` on 32 cores, three runs of each in turn. It was done twice, since the first machine's cores waited up to 127 s for their host in a run of 32 s. Every answer was right.

| Host | Commit | Useful, % | p99 of tasks, ms | p99 of calls, ms |
|---|---|---|---|---|
| Quiet | `5b4d25da` | 46.3; 47.8; 47.9 | 13.4; 11.3; 11.6 | 19.7; 14.5; 14.8 |
| Quiet | `6430c910` | 59.0; 57.9; 59.6 | 7.3; 7.0; 7.0 | 9.6; 10.8; 9.8 |
| Crowded | `5b4d25da` | 33.7; 34.4; 37.3 | 22.9; 21.2; 19.6 | 28.1; 24.1; 21.9 |
| Crowded | `6430c910` | 43.9; 44.5; 52.3 | 15.2; 14.4; 9.2 | 22.3; 21.9; 14.5 |

So 64%, 72% and 5 ms are all missed. What stands in the way is processor time for each step, in [workers](a-steps-way.md) and in [nodes](node-time-for-a-step.md).
