# What the fixes cost

The bugs in [the index](README.md#bugs) were fixed between `d39d859` and `6bd9f41`, and wherever being right cost speed, speed was paid.
This is [the main job](../benchmarks/training/README.md) on both, in turn and three times each, on four nodes that shared one quiet machine of 32 cores.
A cell is the median, with the range in brackets. Every answer was right.

```sh
python -m benchmarks.training --seconds 15 --seed 1 [--declared | --kill other]
```

| | `d39d859` | `6bd9f41` |
|---|---|---|
| Ordinary code: useful utilisation | 59.2% (58.0–61.1) | 52.8% (51.6–54.2) |
| Task p99, ms | 7.1 (6.6–8.7) | 8.7 (7.7–9.5) |
| Actor call p99, ms | 6.5 (5.7–10.4) | 11.0 (9.7–11.7) |
| Declared code: useful utilisation | 73.1% (72.6–73.8) | 59.1% (58.6–60.0) |
| Task p99, ms | 4.3 (4.0–5.0) | 6.2 (6.1–6.5) |
| Actor call p99, ms | 4.1 (3.8–5.1) | 8.5 (8.0–8.9) |
| Ordinary code, when a node dies: work lost, s | 0.10 (0.10–0.14) | 0.19 (0.17–0.21) |
| The longest that a simulator stood still, s | 1.8 (1.6–2.1) | 5.2 (3.0–6.3) |

The shares of each fix were not measured apart. Declared code has lost [exclusive sessions](bugs/R7-lapsed-session.md) and [kept children](bugs/C5-one-task-to-a-process.md).
Images, which are now the default checkpoint, are larger and so rarer than pickles were, which makes a replay longer.

A second batch of fixes ends at `aa5c0d5`. It was measured in the same way, on another machine, so compare within each table.

| | `d39d859` | `aa5c0d5` |
|---|---|---|
| Ordinary code: useful utilisation | 53.4% (51.9–57.2) | 51.3% (46.1–51.4) |
| Task p99, ms | 8.1 (8.1–8.7) | 8.1 (8.0–10.3) |
| Actor call p99, ms | 9.1 (8.4–9.2) | 10.5 (10.5–12.3) |
| Declared code: useful utilisation | 72.4% (71.8–72.8) | 55.5% (52.4–56.4) |
| Task p99, ms | 5.2 (4.6–5.8) | 6.4 (6.2–6.7) |
| Actor call p99, ms | 5.6 (4.6–6.6) | 9.8 (9.2–10.5) |
| Ordinary code, when a node dies: work lost, s | 0.11 (0.10–0.12) | 0.16 (0.14–0.18) |
| The longest that a simulator stood still, s | 1.8 (1.3–2.0) | 5.7 (5.6–5.8) |

A third was measured at `ae854e6`, shortly before its end.

| | `d39d859` | `ae854e6` |
|---|---|---|
| Ordinary code: useful utilisation | 54.4% (53.8–59.9) | 49.5% (43.2–50.0) |
| Task p99, ms | 7.6 (7.0–7.9) | 9.8 (9.7–14.2) |
| Actor call p99, ms | 7.7 (6.3–8.3) | 11.3 (11.3–15.4) |
| Declared code: useful utilisation | 71.2% (70.6–73.3) | 58.6% (52.3–59.1) |
| Task p99, ms | 5.9 (4.3–6.2) | 6.7 (6.4–6.7) |
| Actor call p99, ms | 6.8 (4.2–7.6) | 8.3 (8.2–9.8) |
| Ordinary code, when a node dies: work lost, s | 0.10 (0.09–0.12) | 0.26 (0.25–0.28) |
| The longest that a simulator stood still, s | 2.0 (1.4–2.1) | 3.5 (3.2–3.8) |

The last was measured at `e65e3a4`. What followed only undid or narrowed fixes.

| | `d39d859` | `e65e3a4` |
|---|---|---|
| Ordinary code: useful utilisation | 61.2% (60.9–61.7) | 50.9% (50.2–52.0) |
| Task p99, ms | 6.7 (6.4–6.7) | 9.7 (9.3–9.9) |
| Actor call p99, ms | 5.8 (5.8–6.2) | 11.0 (10.7–11.8) |
| Declared code: useful utilisation | 73.7% (73.5–73.8) | 59.5% (59.1–59.7) |
| Task p99, ms | 4.1 (4.0–4.2) | 6.5 (6.3–6.5) |
| Actor call p99, ms | 3.8 (3.8–4.0) | 8.0 (7.8–8.2) |
| Ordinary code, when a node dies: work lost, s | 0.11 (0.09–0.11) | 0.23 (0.23–0.26) |
| The longest that a simulator stood still, s | 1.8 (1.4–2.0) | 3.4 (2.7–4.5) |

The job also ran as ordinary code on four network namespaces, each with one core for its node and twenty simulators, three times each in turn on a quiet machine. All eighteen runs ended right.
Its check allows a stall of 10 s, **which two runs of three missed**. Declared code was not run again in this way.

| | `d39d859` | `dacacbe` |
|---|---|---|
| Useful utilisation with no cap on the links | 50.9% (50.3–54.6) | 35.7% (33.7–40.4) |
| With links of 100 Mbit/s | 55.2% (53.2–57.0) | 39.7% (38.6–40.9) |
| With those, when a machine dies: work lost, s | 3.3 (2.8–4.2) | 7.7 (6.6–8.0) |
| The longest that a simulator stood still, s | 5.9 (4.5–6.1) | 11.2 (7.5 to 15 or more) |

Costs that this job does not show:

- [A threaded actor's calls](bugs/L6-hogwild.md) no longer compute in parallel.
- [An async actor's round trip on a socket](bugs/K13-async-actor-on-a-socket.md) takes about 290 µs, where plain asyncio takes 50.
- After a power cut, [a machine that stays away](bugs/S6-machine-never-returns.md) is waited for until `upwell forget`.
- On links of 100 Mbit/s a death stalled a simulator for 11.7 and 15 s or more in declared code, and for 11.7 and 14.5 s in ordinary code, where it was 5 to 6 s. The machine's load was 40 to 140,
  and all twelve runs, with and without the cap and the death, ended right. Images keep to a fifth of a link, so a node sends one about every 8 s, and its twenty simulators would take minutes to have one each.
  At the death in another run, 77 of 85 actors had none. So the dead node's were replayed from their constructors, on three cores that were already full. The link has no more to give: under the cap
  the learner makes only 49 to 56% of its updates. It would take images that share their pages between actors.
- A call that changes [a file which a native library has locked](bugs/K12-library-keeps-a-locked-file.md) waits for an image.
- Several kinds of program are [5 to 300 times slower](bugs/F258-fixes-that-slow-programs.md), with no failure.
- An actor's image takes about 8 MB on each of three disks.
- [A change to a file](bugs/F1-changes-made-again.md) waits for two saves, and so does [a commit in SQLite](bugs/F10-sqlite-in-a-replay.md).
- [An actor with a GPU](bugs/G14-gpu-actor-goes-on-from-other-weights.md) is saved with every reply.
- A reply, a call or an item that follows [native entropy, or shows an address](bugs/R8-actor-dies-of-its-replay.md), waits for an image: 60 ms or more.
- [A blocked task](bugs/C5-one-task-to-a-process.md) takes a process.
- The formats have changed. A cluster's folder from `d39d859` is refused with an error, and left as it is.

Each bug's own file has the rest, and says where a cost was not measured.

## The net, cuts and own files

These are [the net](the-net.md), [cuts](state-with-outputs.md), [a job's own files](own-files.md) and shared bases together, in turn and six times each on a quiet machine of 32 cores.
Each run had a new seed and a node's death, and every answer was right.

```sh
python -m benchmarks.training --nodes 4 --seconds 20 --kill any
```

| | `889bb94` | `73921ad` |
|---|---|---|
| Useful utilisation | 50.0% (48.2–50.9) | 49.6% (48.1–49.8) |
| Task p99, ms | 10.0 (9.6–11.2) | 10.4 (10.1–11.2) |
| Actor call p99, ms | 11.6 (11.1–13.2) | 12.0 (11.6–12.5) |
| Work lost, s | 0.27 (0.23–0.31) | 0.20 (0.16–0.27) |
| The longest that a simulator stood still, s | 5.5 (2.3–7.7) | 3.3 (2.3–3.6) |

The main job takes no cut, so it pays little. Each mechanism's entry has what other programs pay.

The same comparison at `1a8bdf0` found a hang (K512) in one run of three, and a stall of 9.5 s in another, whose cause is not known. Every test of the main job had passed there:
they last four seconds, and kill a node before most simulators have an image. The wider tests need a run of twenty.

## Since the second release

`373dfbb1` has most of the fixes to plain use, saved values, files and inputs, but not those that give scripts their cuts. Three runs each, in turn, on a quiet machine of 32 cores; every answer was right.
The last three rows are means of 300 calls, one at a time, on three nodes.

| | `9dd278cd` | `373dfbb1` |
|---|---|---|
| Main job, useful utilisation | 48.1% (46.6–48.5) | 46.2% (45.8–46.6) |
| Task p99, ms | 10.9 (10.1–11.9) | 12.8 (12.5–13.0) |
| Actor call p99, ms | 12.5 (12.0–20.8) | 15.8 (15.8–18.2) |
| An empty task, ms | 0.59 (0.56–0.69) | 0.63 (0.57–0.64) |
| A threaded actor's call, ms | 4.8 (4.6–5.0) | 4.9 (4.9–5.6) |
| A task that writes 1 kB to a new file, ms | 3.1 (2.9–3.6) | 3.4 (2.7–3.6) |

`8d909223` has them all. It was measured in the same way, at another time.

| | `9dd278cd` | `8d909223` |
|---|---|---|
| Main job, useful utilisation | 46.9% (44.3–47.1) | 45.8% (44.5–47.2) |
| Task p99, ms | 11.1 (10.8–13.6) | 12.7 (11.4–14.1) |
| Actor call p99, ms | 13.0 (12.8–18.4) | 15.4 (14.4–17.7) |
| An empty task, ms | 0.58 (0.56–0.60) | 0.58 (0.55–0.61) |
| A threaded actor's call, ms | 5.5 (5.2–5.9) | 5.2 (4.6–5.9) |
| A task that writes 1 kB to a new file, ms | 3.2 (3.0–3.4) | 3.4 (3.2–3.6) |

## The main job at `f2387583`

`benchmarks.training --nodes 4 --seconds 15 --seed 1`, on 32 cores, three runs of each in turn. The host was busy during the first three runs, so only the last pair is a fair one.

| | `9dd278cd` | `f2387583` |
|---|---|---|
| Useful time, % | 41.7, 42.0, 48.9 | 40.7, 44.4, 44.6 |
| A task's p99, ms | 15.6, 14.8, 10.2 | 19.6, 17.1, 17.8 |
| An actor call's p99, ms | 16.5, 16.2, 12.6 | 20.3, 17.3, 18.2 |

Every answer was right. The likeliest cause is the search for inherited state ([R1403](README.md#bugs)), which took an undeclared draw from 26 to 300 µs in one run. That was not isolated.

## The main job at `e4ba784f`

By the same method. The host was busier in the later runs. Every answer was right.

| | `9dd278cd` | `e4ba784f` |
|---|---|---|
| Useful time, % | 45.8, 46.2, 39.8 | 43.3, 40.1, 38.1 |
| A task's p99, ms | 11.8, 12.5, 16.2 | 20.6, 23.0, 23.8 |
| An actor call's p99, ms | 14.1, 14.2, 18.7 | 24.4, 24.7, 27.0 |

## At `cd0167db`

By the same methods, with bytecode compiled on both sides. Every answer was right.

| | `9dd278cd` | `cd0167db` |
|---|---|---|
| Useful time, % | 46.9, 47.2, 45.6 | 42.6, 43.1, 43.1 |
| A task's p99, ms | 11.9, 11.4, 12.6 | 21.3, 21.6, 21.0 |
| An actor call's p99, ms | 13.1, 12.9, 14.2 | 19.7, 20.5, 18.9 |
| An empty task, ms | 0.58, 0.54, 0.57 | 0.65, 0.56, 0.65 |
| A threaded actor's call, ms | 6.0, 5.2, 5.6 | 5.8, 5.4, 6.1 |
| A task that writes 1 kB to a new file, ms | 3.8, 4.7, 3.5 | 5.0, 4.8, 5.9 |

## The cause of that, and its cure

It was the search for inherited state. A worker kept one search for each copy of a function, and every process that submits a function sends its own copy. So about half of all rollouts worked out their reach again, which the wider search had made dearer.
The search cures wrong answers, so it stays. A function that comes by name now has one for all its copies.

`benchmarks.training --nodes 4 --seconds 12 --seed 1`, three runs of each in turn. The host took away up to a sixth of the cores' time in the first two turns, and about a fiftieth in the third, so only that one is fair. Every answer was right.

| | Useful time, % | A task's p99, ms | An actor call's p99, ms |
|---|---|---|---|
| `5b4d25da` | 35.4, 36.2, 41.2 | 34, 31, 16.4 | 45, 39, 20.2 |
| With all the fixes | 16.4, 8.2, 36.7 | 111, 200, 26.3 | 107, 172, 25.6 |
| One search for a function | 31.5, 40.5, 43.1 | 43, 18, 16.3 | 45, 18, 16.1 |
| No search, which is unsafe | 15.6, 43.6, 45.9 | 112, 14, 11.8 | 131, 16, 14.5 |

## With the output gate and the node's appends

[The appends](node-appends.md) have the fair comparison with `5b4d25da`, in which the main job lost about six points. They cure a loss, so they stay, and the cost should go once workers run ahead.
A second comparison, of `0f60325f` and with Ray 2.61 in turn, fell on a host that took away up to a tenth of the cores' time. It agrees in its order, and says no more than that. Every answer was right.

| `--nodes 4 --seconds 15 --seed 2` | Useful time, % | A task's p99, ms | An actor call's p99, ms |
|---|---|---|---|
| `5b4d25da` | 38.4, 34.2, 36.8 | 19, 24, 23 | 25, 27, 28 |
| `0f60325f` | 30.3, 35.7, 22.3 | 22, 18, 31 | 26, 21, 39 |
| Ray | 28.8, 24.2, 17.5 | 3,909, 5,123, 14,710 | 34, 42, 74 |

## The fixes after 0.3.0

`3b55ab47` and `6450ca2e` took turns on a machine of 32 cores that ran nothing else, three times each. Every answer was right. The fixes were timed only together, and those after `6450ca2e` not at all.
The host kept the machine's cores waiting, most in the first pair, so only the second pair is of a quiet machine.

| | `3b55ab47` | `6450ca2e` |
|---|---|---|
| Seconds that the cores waited for the host | 60, 1, 5 | 29, 1, 12 |
| `benchmarks.training --seconds 20`: useful, % | 59.8, 69.5, 68.2 | 62.6, 69.2, 65.4 |
| A task's p99, ms | 10.7, 4.9, 5.4 | 11.1, 6.6, 8.8 |
| An actor call's p99, ms | 16.7, 5.8, 7.1 | 12.3, 6.6, 9.5 |
| `benchmarks.interfaces`: a threaded actor's call, ms | 0.68, 0.64, 0.54 | 0.62, 0.52, 0.57 |
| An async actor's | 0.71, 0.64, 0.59 | 0.68, 0.54, 0.65 |
| `benchmarks.writes`: a call that appends, ms | 0.68, 0.70, 0.62 | 0.77, 0.58, 0.66 |
| One that opens its log each time | 3.1, 3.1, 2.6 | 3.4, 2.8, 3.1 |
| One that writes a checkpoint of 1 MB | 7.7, 7.9, 6.3 | 9.1, 7.4, 8.6 |
| A job that does nothing | 470, 418, 358 | 432, 407, 451 |
| `benchmarks.environments 20`: the first task, s | 1.5, 1.1, 1.2 | 2.5, 2.2, 2.4 |
| The first on another node | 1.2, 1.0, 1.2 | 2.3, 2.2, 2.4 |

**The tasks' p99 is worse in every pair,** by 1.7 ms in the quiet one. The likely cause is that [a task's result now waits for its appends](holding-back-appends.md), as one reward in eight does. That was not timed alone.
The guided build's profile is also stale. pip takes twice as long as uv did in its place. The other differences lie within the spread of the runs.
