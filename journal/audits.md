# Checking the promises from outside

**Problem.** The engine's own tests share its assumptions. So the checks in `chaos/` judge it from outside, through the Python API and the `upwell` command, with a checker that imports neither.
This entry lists their runs and what they found. [Testing](../docs/testing.md) says how to run them.

## The last check of 0.3.0

A reader who wrote none of the engine listed what the documents promise of this release's features, and added that to [the promise check](#the-promise-check).
Its judge has a falsified record for each new rule, and caught them all.

| | Promise | Load, and what is judged |
|---|---|---|
| G1 | A named job ends, and stays listed | A client that has only the `upwell` command submits jobs. In the end each has its ID, state and status, with one machine gone too |
| G2 | Its kept output has each line once | A script, a task, an actor and an async actor print their draws. `upwell logs` has just those that the script wrote to its file |
| G3 | A replay counts no metric twice | Each of those four raises a counter at each step |
| G4 | A paused job goes on with its edits | A bug in a task, one in a call and one in the script are mended in turn by `resume --reload`. No step is skipped or repeated |
| G5 | An urgent job parks another, which loses nothing | Two claims do not fit together. The parked job takes no step while the urgent one runs |
| G6 | Deferred appends are made once, and are there when the result is | `logging`, a file of one's own, and files of text and of binary records that all clients share |
| G7 | A result that is handed over shows nowhere unsaved | A task steps a busy actor 300 times on its node, and traces each action |
| G8 | An actor's threads and coroutines keep their order | An unlocked counter, and batches that end by a timeout, go into each reply |
| G9 | So do a task's threads, once they take turns | A pool, or readers behind a queue, make 300 to 600 calls, each of which rests on the order of all before it |
| G10 | A large `put` keeps the value that it was given | Up to 40 MB, from drivers and tasks, overwritten as soon as the call returns |

Running ahead is the observer's matter. Its *newer* form has async actors, tasks whose threads take turns, and callers of a busy actor.
`make chaos` now has G1 to G4, G6, G7 and G9, in `chaos/clients/unwaiting.py` and `jobs.py`.

### On the finished engine

`235b897c` has the engine of `be9a5cd2`. Every run is listed, nothing was skipped, and none was repeated. Two ran at a time on ten cores, beside the long suite, at a load of 25 to 90. The build was not guided.

| Commit | Mode | Seed | Nodes | Requests | Faults | Held | Broken | Forgiven |
|---|---|---|---|---|---|---|---|---|
| `235b897c` | Default | 9201 | 5 | 12,460 | 83 | 70 | **B9** | Five with no retries, whose lives had a kill of workers |
| `235b897c` | `memory` durability | 9202 | 6 | 11,743 | 74 | 73 | **B9** | Three such |
| `235b897c` | `--run-ahead` | 9203 | 7 | 12,324 | 78 | 75 | None | Three lost with a client that ran ahead |

B9 is [S1609](../docs/known-issues.md#work-can-wait-for-ever-or-for-you): every node was killed, a voter stayed down, and no client got anything done in 42 s. The third run had that fault too, and went on.

| Commit | Check | Seed | Size | Verdict |
|---|---|---|---|---|
| `235b897c` | The observer, with `--expect-ahead` | 9211; 9212; 9213 | 369 subjects each, of which 12; 14; 11 ran ahead | Held |
| `235b897c` | Its newer form | 9214 | 392 subjects, of which 5 ran ahead | Held |
| `235b897c` | [Real power cuts](#real-power-cuts), for 120 s | 9221 | 17 blackouts and 3,971 checks. All 54 canaries were lost | Held |

**After the fix of B6800** the default mode and the observer were run again, on `985d7e21`. The fix of B6200 came later.

| Check | Seed | Size | Verdict |
|---|---|---|---|
| The default mode | 9301 | 9,789 requests and 76 faults on 6 nodes. Nothing was forgiven | 67 held. **B3, D10, D28 and E2** by one script, and **G5** once |
| The observer | 9311 | 369 subjects, of which 13 ran ahead | **Leaked** once: B6704 |
| Only scripts that print their own draws, through six power cuts | 9312 | 18 subjects | Held, which does not clear B6704 |

**[B6704](bugs/B6704-image-lets-out-inputs-that-the-chain-lacks.md) has since been traced.** A submitted script printed three times of day, each with a token from `secrets`, and `upwell submit --wait` showed them.
Every node lost power 0.4 to 1.1 s later, with the disk of the files. The durability was the default. The script was recovered on another node, printed three others in their place, and returned those. No warning was about that.
Nothing ties it to B6800's fix. The observer's own list calls it known, by a bug of 0.2.0 that has been fixed.

**After the fixes of B6200 and B6704,** someone else ran these. One condition in the second fix was widened afterwards.

| Check | Seed | Size | Verdict |
|---|---|---|---|
| The observer | 9311; 9411 | 369 subjects each | Held |
| The default mode, for 270 s. It was **stopped in its third round,** and the first two were checked | 9401 | 4,998 requests and 33 faults | 63 held. **B9:** with a node down after a blackout, four clients stood still for 42 s. That resembles S1609, but was not traced |

**Neither breach of seed 9301 is traced.** B9 held in that run.

- A script that draws natively had made all its eight calls and writes, once each. Amid kills of workers and a frozen node it was run again, and failed with `NondeterminismError` at its first call. That is loud, and its file was right. It is listed under B6704, though it may have another cause.
- Just after every node had been killed, a parked job wrote one step with a time 1.3 s into the urgent job's run. It lost and repeated nothing.

**Not shown.**

- B10 is not met: with no faults the p99 of the overhead was 32 to 77 ms, on that crowded machine.
- The judge has rules for 77 promises, and 41 others have none, such as those of speed, scale, security and full disks. By chance a run also leaves a few untried: in the default mode D36, D51 and D56.
- A whole run saw a rollout pinned only 13 or 14 times, and whether a fault ever found a result in the mailbox is not known. `tests/test_hand_off.py` aims at that.
- The jobs' tasks are brief, so none was parked, and no job has an environment. All nodes see one file system, so no trace is put back on another disk.
- The load keeps clear of the open bugs. The matrix below shows R3201 still.
- `upwell list jobs` and `list metrics` leave out a shard that is between two primaries, and do not say so. That is from reading. The judge reads them once every shard is ready.

### While the engine still changed

Every run is listed. They had six to eight cores of a machine at a load of 40 to 280, and the builds were not guided.

| Commit | Check | Seed | Requests | Faults | Broken | Forgiven |
|---|---|---|---|---|---|---|
| `7c54104a` | The new kinds, with kills of nodes | 9100 | 676 | 16 | **G2**: B6700 | |
| `9c12b7b1` | All | 9101 | 11,864 | 87 | **G2** twice: B6700. **B3, E6** twice: B5803. **B9** | Three out of retries |
| `9c12b7b1` | `make chaos`, for 150 s | 9102 | 14,784 | 14 | None | |
| `c3d43239` | All, with `--run-ahead` | 9105 | 9,298 | 82 | **B9** | Three out of retries, and six lost while running ahead |
| `c3d43239` | All, with `memory` durability | 9106 | 10,118 | 79 | **B9** | Two out of retries |
| `f9e6b961` | G6, G7 and G9, with kills, freezes and partitions | 9107 | 4,513 | 37 | None | |
| `63f59366` | `make chaos` | 1 | 16,317 | 13 | None | |

The small run of chaos failed once, by a fault of the new load, which sent a `struct.Struct` to a task. Mended, it was cut short once, and passed three times.

B9 is S1609 each time. In seed 9107 a rollout was seen pinned to its actor's core 129 times, which is when results are handed over. The whole runs saw that at most 11 times.

| Commit | The newer observer | Seed | Subjects | Verdict |
|---|---|---|---|---|
| `9c12b7b1` | All nine faults | 9103 | 391 | **Leaked** once: B6701. Four more subjects failed by their own misuse of SQLite, which was mended |
| `9c12b7b1` | Async actors' own draws, with four faults | 9104 | 108 | Held, though B6701 was there |
| `f9e6b961` | All nine faults | 9108 | 392 | Held |

Both new bugs were easier to hit by aim than by chance. So a matrix had each kind of work draw from each source and show that by each of 25 channels, and killed its worker as soon as the draw was seen.

| Commit | Sources | Cases | Wrong | Bugs |
|---|---|---|---|---|
| `9c12b7b1` | `secrets` | 200 | 6 | [B6701](bugs/B6701-file-shows-an-input-that-was-only-sent.md), [B6702](bugs/B6702-background-shows-a-lost-draw.md) |
| `9c12b7b1` | The clock, and `random` | 400 | 17 | Those, and [B6700](bugs/B6700-seeded-stream-shows-a-lost-draw.md) |
| `9c12b7b1` | A new generator of NumPy's, and `getrandom` in C | 400 | 57 | Those, [B6703](bugs/B6703-background-never-turns-to-its-reserve.md) and [R3201](bugs/R3201-send-showed-a-lost-draw.md) |
| `f9e6b961` | `secrets` and `random` | 250 | 0 | |
| `f9e6b961` | A child, `wait`, processor time, files, a command and NumPy's global generator | 384 | 0 | |
| `03dee403` | `getrandom` in C | 250 | **15** | R3201, which is open. Each is a TCP connection that was open before the draw, or that work with threads or coroutines made |

Two more cases raised `OutcomeUnknownError` for a commit to SQLite (F1513). Three short runs on `9c12b7b1` and `c3d43239` tried the native cases again, to see their warnings.
`tests/recovery/test_shown_draws.py` keeps 96 cases. Six of the 24 that were tried on `9c12b7b1` fail there.

## After turns, hand-offs and native appends

These were run by a reader who wrote none of those, on 32 cores at a load of 40 to 240. Every run is listed. The builds were not guided, and all had the default mode.

| Commit | Seed | Kinds and faults | Requests | Faults | Broken | Forgiven |
|---|---|---|---|---|---|---|
| `39fc81a3` | 8101 | All | 9,048 | 83 | **B2, B7, B9, D7, D23** | |
| `39fc81a3` | 8103 | `feed-dict`, with drains | 3,457 | 7 | None | |
| `6b2f3825` | 8104 | All | 13,433 | 80 | **B3, B9, E6** | Two out of retries |
| `7db70e21` | 8106 | `child-fork:threads`, with kills | 1,937 | 42 | **B3, E6**, by 11 of 102 | Three out of retries |
| `7db70e21` | 8107 | The same, with nodes killed or cut off | 1,631 | 18 | **B3, E6**, by 2 of 69 | |
| `2819dc96` | 8107 | The same | 1,627 | 18 | **B3, E6**, by 2 of 59 | |

- B9 is S1609 again.
- **B2, B7, D7 and D23 were one task that hung** until its node was killed. It then gave the right answer. A program with its symptoms showed [B5801](bugs/B5801-throttled-savepoint-waits-for-itself.md), which is fixed. The second run did not meet it, since nothing was held back.
- **B3 and E6 are open, and older than these changes.** A task whose threads fork children that write files raised `NondeterminismError` in its recovery, since no snapshot held those children. The whole run had one such. It is loud, and no book was wrong. F11 describes the outcome, but why no snapshot held them is not traced.

The observer held twice with `--expect-ahead`: seed 8102 on `39fc81a3`, and 8105 on `7db70e21`. Each had 369 subjects, of which 7 and 12 ran ahead.

Small programs then tried the reader's guesses.

| Guess | Tried | Outcome |
|---|---|---|
| A replay of turns differs | 17 styles of threads on one unguarded chain, each through four kills of its worker and one of its node | All right |
| A replay's turns end too soon | A long turn that ends in a yield | **An error:** [B5800](bugs/B5800-replay-cuts-its-last-turn-short.md), fixed |
| An output passes a call that waits for its cut | Datagrams, appends, names and prints, through six kills each | All right |
| A sibling's memory or files spoil a restore | Six actors with unlike maps and libraries. The first was killed and its files removed, and the rest died three times | Right twice. A first, longer run met its time limit |
| A large value is written wrongly | 18 of 1 to 70 MB, with every node killed | All right |
| An appended descriptor changes unseen | Duplicates, closings, renames, links, truncation and a fork, through kills | **Lost writes** if the file is renamed while open: [B5802](bugs/B5802-replay-writes-to-an-old-name.md), older, and since fixed |

**Not shown.** The hand-off and the driver's gate were only read, and no run is known to have reached them. No kind of request of the promise check is known to make the 32 calls after which a task's threads now take turns.

## Before 0.3.0

These were run independently of the fixes, with nothing skipped, on 32 cores at a load of 10 to 140. Every such run is listed, and none was repeated. Only `47c5b895` has [workers that run ahead](workers-run-ahead.md), appends that do not wait, and the new scheduling. First [the promise check](#the-promise-check), with all its kinds of request and of fault:

| Commit | Seed | Nodes | Requests | Faults | Held | Broken | Forgiven |
|---|---|---|---|---|---|---|---|
| `00daf6f6` | 5801 | 7 | 11,497 | 87 | 62 | **B9** | One request out of retries, and one secret lost with every node |
| `f267af09` | 5803 | 6 | 13,219 | 82 | 63 | **B9** | Two out of retries, and one such secret |
| `5884bec0` | 5805 | 5 | 11,972 | 79 | 54 | **B5, B7, B9, D9, D20, D23, E5, E6, E9, E10** | One out of retries |
| `47c5b895` | 5901 | 5 | 12,095 | 74 | 63 | **B9** | One out of retries |

Each breach of B9 is [S1609](../docs/known-issues.md#work-can-wait-for-ever-or-for-you). Every node was killed, and node 1 stayed down. The others logged that they waited for that voter, and no client got anything done in 42 s.
The first run had that fault once more, with node 5 down, and went on at once.

The third run's other breaches come from four events. **Three are not traced** to a cause, or to anything that was given up.

| Promises | What happened | Cause |
|---|---|---|
| B5, E5, E9 | A task stored native draws to a map. Its worker was killed, and its last step is there twice, with two draws. No warning was found | Not traced |
| B5, D9, D23, E5, E6 | A threaded actor's child stored to a map in each of two calls, amid kills and a blackout. Both were answered, and the first store is missing. The only warning said that a replay reads the map as it is now | Not traced |
| D20 | A node ended by SIGHUP, which the check had not sent. That was noticed while it and its workers were being held stopped | Not traced. The kernel sends that to an orphaned group of stopped processes |
| B7, E10 | An actor counts the POSTs that it sends to its own server. After a kill the count was too high | One was under way, and was repeated with the warning of [an unknown outcome](../docs/replay.md#unknown-outcomes) |

The *observer* records what tasks, actors and scripts show by files, prints and sockets while their node cannot save, and then loses that node in nine ways.

| Commit | Seed | Subjects | Lines seen | Verdict |
|---|---|---|---|---|
| `00daf6f6` | 5802 | 369 | 3,234 | Held |
| `f267af09` | 5804 | 369 | 3,246 | Held |
| `5884bec0` | 5806 | 369 | 3,251 | Held |
| `47c5b895` | 5902 | 369 | 3,222 | Held, with `--expect-ahead`: 14 subjects ran ahead while their node could not save |

It draws nothing natively. A program that does, and sends the key, was **wrong three times of three** on `00daf6f6`, and in its one run on 0.2.0 ([R3201](bugs/R3201-send-showed-a-lost-draw.md)).

**Of the 18 programs that had shown lost data or wrong answers, 17 were right three times of three** on `f267af09`. The other asks for pickles by `checkpoint="every_call"`, which now means snapshots. Each of these is three runs:

| That program | 0.2.0 | `807d39a7` | `f267af09` |
|---|---|---|---|
| As it is | **Fails:** a library is refused | **Fails:** it has a savepoint | **Fails** likewise |
| Its control | Right | **Fails** likewise | |
| With `"pickle_every_call"` | | Right, as is its control | Right |

The copy is as strict: given a library that is really unknown, it failed as the first had on 0.2.0, in one run.

**Not shown.** `--run-ahead` and `memory` durability were not run, nor any commit after `47c5b895`. Many kinds had only a few requests, and the first run had none for D56. The p99 of the overhead was 190 and 41 ms in the first two runs, and 32 ms in the last, so B10 is not met.

## The runs since `d39d859`

### The promise check

A second checker, which shares no code with `chaos/` and is not in this repository, judges a record against [the list of promises](../docs/specification.md).
Five to seven nodes run as processes, each in a network namespace. Four clients write down what they send and get back, through 240 s of kills,
freezes, partitions, drains, old and empty disks and blackouts. Then a new client reads everything again, and another does with one machine gone.
Every run
is listed, and the machine was busy. Nothing was skipped, except that seeds 407, 411 and 412 left out the actors that 402 had shown to die.

The *wider* load adds what lay behind known bugs: pickled actors, hooks, files, maps and SQLite, 10,000 results of one task, queues with timeouts, pools,
commands and placement groups. Its faults include the founder's first disk, damaged logs on three disks at once and `upwell forget`. The *widest*
has a few more kinds, and two deaths at once. The *outside* load adds to the usual one actors and tasks that use SQLite, appends, maps, scratch files,
commands, pools and native entropy, and kills a node's workers one by one. The *further* load adds to that async actors on streams, aiohttp and datagrams,
DuckDB, FTP, Redis, large inputs and a child's actor, and from seed 613 LMDB, h5py, own event loops, child processes and default `repr`s. It has no PyTorch.
Its faults also empty `/dev/shm`, move folders, and bring back old watermarks with an old disk.

| Commit | Mode | Seed | Load | Requests | Faults | Broken |
|---|---|---|---|---|---|---|
| `d39d859`, before the fixes | All three | 4, 6, 9, 21 | Usual | 30,070 to 43,417 | 57 to 73 | **B3, B5, B7, B9, D1, D8 and D10**, in each |
| `c2520de` | Disk | 101 | Usual | 44,393 | 86 | None |
| `c2520de` | Run ahead | 102 | Usual | 48,811 | 81 | **B3, D10**: [a file was moved twice](bugs/F1-changes-made-again.md). Fixed since |
| Just before `7bfa8d1` | Run ahead | 111 | Wider | 34,623 | 84 | None |
| `7bfa8d1` | Memory | 112 | Wider | 35,794 | 77 | **B7, D9**: [an async actor died](bugs/V1-old-image-uses-up-patience.md). Fixed in `087bbb2` |
| `7bfa8d1` | Disk | 113 | Widest | 27,719 | 74 | None |
| `7bfa8d1` | Memory | 114 | Usual | 49,973 | 81 | None |
| `087bbb2` | Disk | 115 | Widest, with an image every 2 s | 20,481 | 69 | None |
| `087bbb2` | Run ahead | 116 | Widest, with an image every 3 s | 26,882 | 75 | None |
| `ec42b3c` | Memory | 117 | Widest, with `UPWELL_BLOCKED_TASKS=2` | 29,266 | 76 | None |
| `539e46e` | Run ahead | 118 | Widest | 33,296 | 81 | None |
| `cb5eee7` | Disk | 121 | Usual | 47,427 | 83 | None |
| `9885486` | Memory | 122 | Usual | 49,551 | 86 | None |
| `9885486` | Run ahead | 123 | Usual | 43,745 | 83 | None |
| `9885486` | Disk | 124 | Usual | 46,373 | 88 | None |
| **`6bd9f41`** | Disk | 201 | Usual, for 600 s | 104,295 | 193 | None |
| **`6bd9f41`** | Memory | 202 | Usual, for 600 s | 119,256 | 193 | None |
| **`6bd9f41`** | Run ahead | 203 | Usual, for 600 s | 122,754 | 197 | **B3, D1**: one task [spent its retries](bugs/A4-one-kill-counts-twice.md) on two sweeps of kills. Fixed since |
| `5afdabc` | Disk | 401 | Usual | 54,895 | 84 | None |
| `5afdabc` | Disk | 402 | Outside | 43,675 | 88 | **B3, B5, B7**: [actors that reply with native entropy died](bugs/R8-actor-dies-of-its-replay.md), a threaded one [added to a map twice](bugs/F6-memory-maps.md), and [a task's bare appends went wrong](bugs/F1-changes-made-again.md) |
| `03832f6` | Run ahead | 403 | Plain work, some with one retry, under slow sweeps of kills, for 150 s | 71,318 | 60 | None |
| `c9721af` | Run ahead | 404 | Usual | 50,659 | 94 | None |
| `ec88d65` | Memory | 407 | Outside | 36,820 | 82 | **B7**: the map again. Fixed in `cf02121` |
| `7cd2938` | Run ahead | 411 | Outside | 39,768 | 79 | **B7**: [a retry wrote to a map before its log was saved](bugs/F1-changes-made-again.md). Fixed in `53f49c5` |
| `0bdab08` | Disk | 412 | Outside | 40,928 | 92 | **B5**: [a thawed task appended again](bugs/F1-changes-made-again.md) |
| `b096eaf` | Memory | 413 | Usual | 46,940 | 83 | None |
| `3c84b8a` | Disk | 421 | Outside, for 150 s | 30,079 | 61 | **B3, B7, D7**: the actors with native entropy again, and [a re-run applied its calls twice](bugs/R50-call-site-differs-between-workers.md), which is fixed in `2aafa2f` |
| `3c84b8a` | Run ahead | 422 | Usual, for 600 s | 124,506 | 201 | None |
| **`c670c13`** | Disk | 431 | Usual, for 600 s | 112,142 | 202 | None |
| **`c670c13`** | Memory | 432 | Usual, for 600 s | 103,600 | 197 | None |
| **`c670c13`** | Run ahead | 433 | Usual, for 600 s | 107,951 | 198 | None |
| **`2c30514`** | Disk | 601 | Usual, for 600 s | 106,957 | 204 | **B3, D1, D20**: [a restored task aborted in each attempt](bugs/K90-restored-task-miscounts-its-reads.md). Fixed in `c09e0f9` |
| **`2c30514`** | Memory | 602 | Usual, for 600 s | 126,159 | 222 | None |
| **`2c30514`** | Run ahead | 603 | Usual, for 600 s | 95,071 | 199 | None |
| `2c30514` | Disk | 611 | Further, without the actors that reply with native entropy | 46,743 | 83 | **B3, B7**: [async actors that use datagrams died](bugs/K13-async-actor-on-a-socket.md) |
| `4842997` | Run ahead | 612 | Further, for 300 s | 53,141 | 101 | **B3, B7**: those again. Fixed by `ed6a397` |
| `4842997` | Disk | 605 | Usual, for 600 s | 100,065 | 197 | None |
| `3992bd9` | Memory | 613 | Further, for 270 s | 36,183 | 81 | **B3, B7**: those again, and [actors that reply with a hash of a `repr`](bugs/R8-actor-dies-of-its-replay.md). [Native writes were made twice](bugs/K12-library-keeps-a-locked-file.md): DuckDB's in a constructor, h5py's in a first call, and LMDB's on a node that was cut off. The last is fixed in `9f7eb2d`, but for a first call |
| `ed6a397` | Disk | 614 | Further, for 300 s | 47,796 | 103 | **B3, B5, B7**: the `repr`s again. A task that died as it committed [made its table twice](bugs/F10-sqlite-in-a-replay.md), and [a child that was running](bugs/F11-children-run-again.md) appended twice |
| `ed6a397` | Run ahead | 607 | Usual, for 600 s | 105,281 | 173 | **B7, D7**: [a replay drew other numbers from PyTorch](bugs/R81-import-shifted-the-clock.md). Fixed in `e0b223d` |
| `d8abdc2` | Run ahead | 608 | PyTorch's kind alone, under kills and splits, for 150 s | 5,911 | 76 | None |
| `d8abdc2` | Run ahead | 615 | Further, for 270 s | 30,825 | 72 | **B3, B5, B7**: the `repr`s and the children again. A constructor that was run again could not lock its DuckDB file |
| `efa5f46` | Memory | 609 | Usual, for 170 s | 27,815 | 59 | None |
| **`39e212d`** | Disk | 701 | Usual, for 600 s | 76,221 | 176 | None |
| **`39e212d`** | Memory | 702 | Usual, for 600 s | 70,909 | 173 | None |
| **`39e212d`** | Run ahead | 703 | Usual, for 600 s | 76,571 | 171 | None |
| **`0f6e8de`** | Disk | 711 | Usual, for 600 s | 96,931 | 187 | None |
| **`0f6e8de`** | Memory, and run ahead | 712, 713 | Usual, for 600 s each | Not noted | Not noted | None |
| **`6b645b2`** | Disk | 801 | Usual, for 600 s | 94,047 | 196 | None |
| **`6b645b2`** | Memory | 802 | Usual, for 600 s | 91,410 | 187 | None |
| **`6b645b2`** | Run ahead | 803 | Usual, for 600 s | 109,765 | 196 | None |
| `6b645b2` | Disk | 813 | With damaged disks and crash loops, and no PyTorch | 44,068 | 72 | None |
| `6b645b2` | Memory | 814 | The same | 64,653 | 88 | None |
| `6b645b2` | All three | 1 to 7 | Random programs, with a checker of their own | 3,591 programs | 178 | Actors died in their replays or hung, by R152, R153, R113 and K270. All are fixed since, but for a part of K270 |
| **`ff6e41f`** | Disk | 901 | Usual, for 600 s | 101,457 | 185 | None |
| **`ff6e41f`** | Memory | 902 | Usual, for 600 s | 101,135 | 174 | None |
| **`ff6e41f`** | Run ahead | 903 | Usual, for 600 s | 101,067 | 180 | None |
| **`91695a8`** | Disk | 921 | Usual, for 600 s, and not independently of that commit's change | 89,828 | 184 | None |
| **`91695a8`** | Memory | 922 | The same | 104,043 | 188 | None |
| **`91695a8`** | Run ahead | 923 | The same | 117,979 | 193 | None |
| `07026bd` | Disk | 1001 | Usual, for 150 s | 12,739 | 40 | None |
| `07026bd` | Memory | 1002 | Usual, for 150 s | 7,484 | 32 | **B9**: after a blackout the cluster [waits for a node that stays down](old-disks.md) |
| `07026bd` | Run ahead | 1003 | Usual, for 150 s | 12,812 | 41 | **B9**, likewise |
| `ffe94e6` | Disk | 1011 | Usual, for 120 s | 9,343 | 32 | **B9**, likewise |
| `ffe94e6` | Memory | 1012 | Usual, for 110 s | 7,440 | 34 | None |
| `ffe94e6` | Run ahead | 1013 | Usual, for 110 s | 6,729 | 27 | **B9**, likewise |

It also led to a fix for B9: with `memory` durability, [a machine that stayed down after a blackout](bugs/S6-machine-never-returns.md) stopped its shards.

**A run that holds does not show that a promise holds for every program.** The [known issues](../docs/known-issues.md) break some, and the usual load does
not meet them. The async actor's bug showed in one run of the six that had it. Besides:

- B10 is measured, and **is not met**: the p99 was between 6 and 184 ms, on nodes that shared their cores with other work.
- B11 to B14, D23, D25, D26 and D28 onwards are not checked by it. D24 and D27 are checked in part, and only by the wider loads.
- A crash error is forgiven if more kills of workers fell within its request's life than that had retries. Up to sixteen were in a run.
- All nodes see one file system and one clock, and a blackout keeps unsynced writes.

### The programs that first showed the bugs

All 243 were right on `e65e3a4`, three times each. So were their controls, which leave out the trigger.
An earlier set of 27 programs, most of which lose a node, were all right on `2c30514`.

### Real power cuts

For that last point there is a check of its own. Each node has an ext4 disk that is shut down without a flush, under load, for 150 s.
Every ID and value that a client had been given must then be there, and every call once and in order.

| Commit | Durability | Nodes | Seed | Blackouts | Checks | Verdict |
|---|---|---|---|---|---|---|
| `7bfa8d1` | Disk | 3 | 21 | 25 | 9,591 | Held |
| `7bfa8d1` | Memory | 5 | 22 | 16 | 3,050 | Held |
| `087bbb2` | Memory, and one machine stays down until the check is over | 5 | 23 | 8 | 3,289 | Held |
| `9885486` | Disk | 3 | 24 | 29 | 9,497 | Held |
| `9885486` | Memory | 3 | 25 | 26 | 12,649 | Held |
| **`6bd9f41`** | Disk | 3 | 204 | 26 | 9,986 | Held |
| **`6bd9f41`** | Memory | 3 | 205 | 22 | 14,733 | Held |
| `c9721af` | Disk | 3 | 405 | 25 | 11,205 | Held |
| `c9721af` | Memory | 3 | 406 | 22 | 8,131 | Held |
| `cf02121` | Memory, and `/dev/shm` is lost too | 3 | 410 | 26 | 4,120 | Held |
| **`c670c13`** | Disk, for 120 s | 3 | 441 | Not noted | Not noted | Held |
| **`2c30514`** | Disk, for 120 s | 3 | 604 | 25 | 6,863 | Held |
| `3992bd9` | Memory, for 120 s | 3 | 606 | 18 | 9,165 | Held |
| `6b645b2` | Disk | Not noted | 804 | 28 | 5,940 | Held |
| `6b645b2` | Memory | Not noted | 805 | 18 | 5,608 | Held |
| **`ff6e41f`** | Disk, for 120 s | 3 | 904 | 22 | 7,849 | Held |
| **`ff6e41f`** | Memory, for 120 s | 3 | 905 | 20 | 7,857 | Held |
| `07026bd` | Disk, for 60 s | 3 | 1004 | 11 | 1,357 | Held |
| `ffe94e6` | Disk, for 35 s | 3 | 1014 | 7 | 932 | Held |
| `ffe94e6` | Memory, for 35 s | 3 | 1015 | 6 | 1,147 | Held |

### `make chaos`

| Commit | Run | Faults | Operations | Longest wait | Verdict |
|---|---|---|---|---|---|
| `087bbb2` | 180 s, seed 71 | 25 | 63,926 | 13.9 s | Passed |
| `087bbb2` | 180 s, seed 72, `--durability memory` | 23 | 66,241 | 15.8 s | Passed |
| `5afdabc` | 180 s, seed 1 | 24 | 76,261 | 15.0 s | Passed |
| `03832f6` | 180 s, seed 402, `--run-ahead` | 31 | 62,958 | 14.7 s | Passed |
| `03832f6` | 180 s, seed 403, `--durability memory` | 23 | 64,982 | 22.0 s | Passed |
| `03832f6` | 180 s, seed 404 | 28 | 55,560 | 18.2 s | Passed |
| `cf02121` | 100 s of power cuts, kills and old disks, seed 408 | 13 | 29,193 | 14.2 s | Passed |
| `cf02121` | The same, seed 409, `--durability memory` | 10 | 27,493 | 17.3 s | Passed |
| `cf02121` | 180 s, seed 1 | 26 | 63,903 | 18.5 s | Passed |
| `813efe3`, with the checks of `1297dd8` | 180 s, seed 621 | 24 | 55,819 | 12.7 s | Passed |
| `ff6e41f` | 180 s, seed 911 | 24 | 56,021 | 23.9 s | Passed |
| `ff6e41f` | 180 s, seed 912 | 25 | 62,175 | 14.4 s | Passed |
| `ff6e41f` | 180 s, seed 913 | 20 | 63,291 | 23.1 s | Passed |
| `ff6e41f` | 180 s, seed 914, `--durability memory` | 27 | 45,827 | 21.6 s | Passed |
| `ff6e41f` | 180 s, seed 915, `--run-ahead` | 25 | 57,625 | 16.9 s | Passed |

A warning excuses no wrong answer. Three checks are expected to fail, each only for the program that draws noise which the engine cannot see.
It draws that under `unrecorded(saves=False)`, which declares that it decides nothing, and then lets it decide outputs. Without `saves=False` it would be saved.
The verdict counts them as `XFAIL`, by the name of the bug that had each symptom:

| Name | What goes wrong |
|---|---|
| [R8](bugs/R8-actor-dies-of-its-replay.md) | An actor that replies with such noise dies in its replay, unless it has `checkpoint="every_call"` |
| [R9](bugs/R9-open-call-or-stream-ended.md) | A stream of it goes on with a second run's items |
| [R2](bugs/R2-calls-applied-twice.md) | A rollout that sends it returns its second run's actions, where its actor has the first's. Attempts must have drawn both, at that step |

## How it works

Seven nodes on five machines run in private network, PID and mount namespaces. Each has its own network namespace on a
bridge, and its own ext4 disk in an image. Four drivers of three threads each load them without pause: two beside a node,
and two over TCP. A fifth, of one thread, [runs ahead of the log](../docs/guarantees.md#running-ahead-of-the-log), on the same node as one that does not. A driver writes down each operation before it sends it, and again when it is answered.
Every attempt of a rollout writes down each reply that it is shown, so those that die half way are judged too.

Faults come in storms of one to three that overlap, dealt from a shuffled deck of thirty-six:

| | |
|---|---|
| SIGKILL | Workers; any node, the leader, a global scheduler, a primary, a backup, or all of a shard's copies; a machine with two nodes; each copy again as it recovers; every node at once; a driver, with or without its node |
| Other signals | SIGTERM to a node. A node, the leader or a driver frozen for longer than failure detection takes |
| On cue | A worker that is ahead of the log freezes its own node and runs on. The node is woken behind a partition, and killed |
| Network | Minority, one-way, partial and flapping partitions; 2 to 30% loss, on all links or one node's; a node 40 or 400 ms away; resets; a link of 1 or 10 Mbit/s; every link at 5 or 30 Mbit/s, with up to 1.5 s of queue; links that stay broken until work has gone round them |
| Disk | Empty, an old copy, torn tails, flipped bits, full, slow, or failing every write and sync |
| Memory | A node with 400 or 800 MB, where there is cgroup v1 |
| Power | One machine or all. Peers hear nothing, the file system drops what was not synced, and `/dev/shm` is lost |

A storm harms the disks of at most one machine, and only once `upwell status --json` shows every shard with all its
copies. After each storm the cluster has 60 s to be whole again and to answer all that was asked, with no further fault
to shake it loose. At the end a new driver reads by ID whatever was written down, or left unread by a killed driver.
With `memory` durability a power cut everywhere may change what a running task has read. The checker does not excuse that, so such a run
could fail although the promises hold. None has yet.
If the cluster does not recover, the verdict says of each node that is silent whether its process lives, what it last logged, where its
threads wait and, if `gdb` is installed, what its event loop is doing.

`tests/test_chaos_checker.py` doctors an honest record in over 50 ways, and shows that the checker catches each.

## The promises, and how each is checked

P1 to P4 are the four numbered promises of [the specification](../docs/specification.md). The others are from the rest of that page, the README,
the other documents and `ARCHITECTURE.md`. P5, a p99 overhead under 5 ms, is not met. `tests/test_training.py` checks it, and is expected to fail.

| Promise | Check |
|---|---|
| **P1.** A submission is saved once its call returns, and its result is produced in the end | Every acknowledged submission is read, or is an input of one that is. Only errors that the code causes are accepted |
| A batch is saved when its block ends | Its submissions count as acknowledged from then |
| A result outlives its task, machine and driver, and any driver can read it by ID | Parents return their children's refs. Drivers swap IDs. What a killed driver left is read by another |
| What cannot be replaced is never lost; the rest is recomputed | Puts and results up to 3 MB, declared and not, are read again after later faults. Only the last link of a chain is held |
| Losing a machine never uses up a retry | Tasks with `max_retries=0` may fail only while workers are being killed |
| Code that always crashes ends in an error that names it | A task that always exits, and one that always raises |
| **P2.** Every read of a result gives the same value | All reads agree, by drivers and by tasks on other nodes, for unseeded results too. The checker works out each seeded value for itself. Large values are compared byte for byte |
| That holds for replies shown before their calls are saved | A declared rollout steps a declared actor up to 120 times while a driver also calls it. All attempts must be shown the same replies, and each must match the actor's final list |
| That holds for what declared code is shown | Such replies and results escape: as an ID that is written down, or to a `put`, an undeclared task, an actor or the task's result. Whoever sees one writes it down, and all must agree. Every such ID is read at the end |
| A brief child of declared code behaves as any other task | Some raise, crash, block, submit, lie, or return something large or a ref |
| A kill fails no call whose reply has escaped. A cancelled rollout holds nobody up | An actor is killed, or its rollout cancelled, in full flight |
| Kills and cancellations change no reply that was shown | While a rollout runs, a driver cancels calls of its own and restarts the actor. All attempts must be shown the same. A cancelled rollout's actor must keep each step whose reply reached another task or actor |
| A rollout may hand its actor to a successor | Episodes of 12 steps each submit the next during their last step. They are judged as one rollout |
| A `get` of a list raises its first error without waiting, and a re-run raises the same | A list with a task that would outlast any storm must raise. A rollout's actions are the errors that won such races, and each step must appear once |
| Brief tasks that move in parcels, and a long history that moves in pieces, lose nothing | A task holds 400 or 7,000 unseeded results. Every attempt must find the same ones |
| A false `deterministic=True` gives an error, never a second value | Such a task is read before and after its node is lost |
| **P3.** One caller's calls take effect in order, once each | An actor lists the calls that it has applied. The list must hold each acknowledged call once, in its caller's order, and nothing that nobody sent |
| A restored actor has exactly the state that it had, with `random`'s generator | Each reply carries a hash of the list so far, with a random draw in each entry. It must match the final list. Actors are declared or not, with automatic checkpoints or one at every call |
| A rerun rollout does not step its simulator twice, and choices are replayed | Seeded steps appear once, also where they depend on the outcome of `wait` |
| An unseeded rollout applies each step once too | However its attempts differ, each step is in the list once, and every attempt is shown the same reply to it |
| An ordinary program comes back exactly, and is warned of nothing | Tasks that pass on timestamps, entropy, tensors or futures as they complete, call from threads or move files; actors with a set, globals, a timed flush, a lock or a batching coroutine. Each dies half way, and what its driver was told must be what an actor kept. None may be the subject of a warning |
| What is saved by images comes back exactly | An endless method, a long task, an actor that cannot be pickled and a marked loop take a checkpoint every half second. Each kills itself while one is being written, and again while it is being restored |
| What cannot be replayed is exact, or at least loud | The workload's noise is kept out of the engine's sight. No step of a rollout may be applied twice, and the driver of one that differed must have been warned. An actor that replies with noise must live and be exact, but for R8. A task that differs must be given the actor that it made before |
| With `recovery="restart"` and no retries, no call runs twice | Such an actor tells another of each call that it runs |
| A replayed actor never repeats an outgoing call | One actor calls another, and numbers the calls by its own state |
| A bundle has one holder, and is made anew | Tasks in a strictly spread group write down when they ran, in which life of a node and with which `env_vars`. None may overlap, and all must end, as must the calls to the group's actor |
| An async actor is restored as it was, although its calls overlapped | Its calls take effect in an order that depends on other machines, and are judged as above. So are a threaded actor's, one at a time |
| A busy async actor begins calls in order, across checkpoints | One caller keeps four calls open for seconds, and restarts it twice |
| NumPy arrays that share memory still do after a recovery | An actor counts its calls through one view and replies through another |
| A stream gives each item once, in its place | Every ref is read twice, and every stream must be whole and one run's, but for R9. Half of them die half way. One that is seeded, or reads clocks and entropy, may earn no warning |
| What is cancelled stops, and takes effect in its place or not at all | A task that would outlast any storm must end as cancelled. An actor's list must keep the order of calls, some of them cancelled |
| A name means one actor; a killed actor stays dead | Every lookup gives the same actor, a second claim is refused, and a call after `kill` fails |
| A lookup finds every name claimed before it, and no actor that a `kill` has ended | A name is claimed, killed and claimed again, and each time seven spread tasks look it up |
| A detached actor outlives its driver, and others last while their program has work | Shared actors must be the same ones at the end. A killed driver's rollouts and calls are read by ID |
| A program that runs ahead loses only a killed driver's last submissions | Its submissions count as acknowledged once its driver has read the result of that one or a later one, has written an ID down, or has ended |
| It shows nothing unsaved to a driver, another node, another program or a written ID | What its workers see of their own program need agree only within one life of their node. All else that they see or pass on is judged as above |
| **P4.** In a partition a submission waits or is refused, never dropped | Every operation of a living driver is answered. No storm lasts five minutes, so even an unknown outcome fails the run |
| Work goes round a broken link | One node loses its links to one or two others. What is asked in the next 4 s must be answered within 60 s, before they are mended. The engine before `59c8d7a` fails this |
| Drivers reconnect by themselves, and live through power loss everywhere | The same |
| A node that was frozen or cut off rejoins by itself. Lost voters, schedulers and copies are replaced | After each storm all nodes are ready, all roles are filled, and each shard has three copies |
| A file that is used again never passes for the value that it held | Only by its effects: values come and go while power is cut |
| A node with an old, empty or damaged disk catches up before it votes or answers | Only by its effects: all of the above hold when that is mixed with other deaths |
| A damaged value is fetched again, at no cost in retries | Bits are flipped in values' files. Tasks with `max_retries=0` take such values as arguments |
| SIGTERM drains a node | Nothing is lost and no retry is used, whatever else the storm holds |
| A node that cannot write stops | It may end then, or on SIGTERM. Any other exit, and any panic in a log, fails the run |

`make chaos` does not check the following. They were tried by hand, or have only the engine's own tests. What was tried by hand
was not repeated on later commits.

| Promise | Tried by hand | Test in `tests/` |
|---|---|---|
| A busy cluster declares no node dead. Losing one node of eight costs at most 3 s of work | On real machines, below | |
| Clock jumps do no harm | On real machines | |
| `upwell drain` loses no work | On real machines | `test_drain.py` |
| A job outlives the machine that submitted it and the one that it runs on | On real machines | `test_jobs.py` |
| After five minutes of silence the outcome is unknown, and its ID settles it | Every node frozen: the error came at 305 s, and the ID then gave the result | `test_hard_cases.py` |
| A shard out of reach is waited for and named, and the rest carries on | Three copies killed, of eight nodes | `test_outages.py` |
| With `memory` durability, a cluster whose nodes were all killed goes on by itself | Yes | `test_outages.py` |
| IDs expire | With `--retention-s 3` | |
| A cluster starts no work until it has two machines | With the README's commands | |
| What is not built raises an error that names it | Yes | `test_as_ray.py` |
| Lookups are fresh on more than sixteen nodes, where they are cached | 453 rounds on 24 nodes, through 10 kills and freezes | `test_crowd.py` |
| A cancellation reaches a task's children, and a call that has not begun takes no effect | Findings 12 and 13 | `test_cancel.py`, `test_stepping.py` |
| Names outlive the founder's shard | Six drivers claimed, killed and looked up names while it was lost: 30,000 operations in three tries, on `0f22100` | `test_outages.py` |
| A re-run raises the same error from a list too long for one request | 20,000 refs, declared or not, after a crash of the worker or the node, on `dd2871e` | |
| Checkpoints keep closures, dict views, wrappers and exceptions | | `test_replay.py` |
| A gone driver's actors end, even if they hold each other | | `test_environments.py` |
| Limits on retries and restarts count only workers' crashes | | `test_retries.py` |
| Lost values are recomputed on demand, once each | | `test_lineage.py` |
| A long queue outlives its node, and values spill and come back | | `test_endurance.py` |
| A lost shard, or a value damaged on every copy, gives `ObjectLostError` | | `test_outages.py`, `test_damage.py` |
| A crash among brief tasks fails only its cause, and a task without retries runs once | | `test_bundles.py` |
| Checkpoints of MuJoCo, of NumPy's generator, and by `__upwell_save__` | | `test_replay.py` |
| Strangers are kept out, and traffic is encrypted | | `test_security.py` |

The audit has **not** checked:

- any figure of speed, that queues and memory stay bounded, or that lineage is collected;
- the libraries, deployment, the dashboard, or the warning about a broken link;
- the leader's longer wait on a slow network, which takes eight slow nodes: only one run had that many, and it did not record the wait;
- anything but names on more than 14 nodes, or any engine later than `50d9d07` on separate machines;
- on real processes under load: clock jumps, or the five
  minutes' wait for a damaged value's last good copy. Only the simulator and the engine's own tests have those.

## Ordinary programs

```sh
make ordinary                                # a few minutes, as root; part of `make test`
make ordinary ORDINARY_FLAGS="--control"     # nothing is killed
make ordinary ORDINARY_FLAGS="scene_sets"    # one program; its output is in build/ordinary
```

The programs in `chaos/ordinary/programs` declare nothing. Each runs on three nodes of its own and loses a node under load. Many then lose
another, or a node's workers. Its driver checks what it was told against what was kept, or against a twin that never failed.

A program is *right* if it is exact and is warned of nothing, but for a few whose actors are rightly told that they have no checkpoint.
It is *warned* if it is exact and gets any other warning, *loud* if it is wrong and the engine said so, and otherwise *silent*.
One that is loud or silent fails the run.

Five audits each wrote thirty programs before reading the engine's code. Fixes were then made with those in view, so **only a first run says
what a new program may expect.** None has had all thirty right. The machine was busy in every run.

| Audit | First run on | Aimed at | Right | Warned | Loud | Silent |
|---|---|---|---|---|---|---|
| 1 | `26be041` | Anything | 22 | 1 | 6 | **1** |
| 2 | `91a9568` | Anything | 24 | 3 | 1 | **2** |
| 3 | `1bb0e18` | Anything | 28 | 0 | 0 | **2** |
| 4 | `9e82e83` | Actors with no pickle, long loops, files and threads | 24 | 1 | 1 | **4** |
| 5 | `c2520def` | Files, databases, commands and servers, mostly in tasks | **15** | 1 | 9 | **5** |

The 120 programs of the first four audits gave 118 right and 2 warned on `c2520def`. `tagged_uploads` is warned because it sends the name of a
pool's thread, which a replay does not repeat. The warning of `queue_pipeline` has a fix, in `100ab76d`.

Each program of the fifth audit lost a node and then a worker. It did not avoid the limits that the documents admitted.

| Program | First | Why | Since |
|---|---|---|---|
| `safetensors_rounds` | **Silent**, with no kill | [No worker could import the package](bugs/F9-safetensors-import.md) | Fixed |
| `piped_commands` | **Silent** | [Its pipelines ran again](bugs/F11-children-run-again.md), and ruined their files | Fixed |
| `parquet_compaction` | **Silent** | [Native code wrote an old table over the new](bugs/F13-native-readers.md) | Fixed |
| `threaded_histogram` | **Silent** | [An actor with threads added to its memory map twice](bugs/F6-memory-maps.md) | Fixed |
| `committed_settings` | **Silent** | `git commit` ran twice, and failed. Probably the kill fell between that command and its record | [No engine can tell](../docs/replay.md#side-effects) |
| `sqlite_job_queue`, `diskcache_quota` | Loud | [Their statements ran again](bugs/F10-sqlite-in-a-replay.md) | Fixed |
| `httpx_tracker`, `aiohttp_annotator` | Loud | [Their requests were sent again](bugs/F12-other-clients.md) | Fixed |
| `socket_robot` | Loud | So were its orders on a bare socket | **Open** |
| `async_submitter`, `pooled_conversion` | Loud | Their child processes did their work again | Fixed |
| `occupancy_grid` | Loud | A task added to a map of 32 MB twice | Fixed |
| `edited_robot`, `memoised_features` | Loud, warned | MuJoCo and joblib read the present file | Fixed |

After those fixes, on `90f331fc`, 26 were right. The other four were the two that are open, and two that had been right at first. Their kills fell
elsewhere, and showed [a draw that was not repeated](bugs/F14-draw-before-a-change.md) and [a lock that went another way](bugs/F15-file-locks.md).
With those fixed too, on `57604e8c`, **28 were right**, and the two that are open were not.

Five of the thirty are in `make ordinary`. Most of those that showed a bug change the outside world in a way that no engine can repeat safely if the kill falls in the very act.
So they would fail now and then, and tests in `tests/recovery` place the kill for them. `hdf5_episodes` was right only because it begins by emptying its file.

## Real libraries

```sh
.venv/bin/pip install --constraint tests/requirements.txt --requirement chaos/ordinary/libraries/requirements.txt
make ordinary ORDINARY_FLAGS="--libraries '*-actor-storm'"    # as root; not part of `make test`
```

Each workload in `chaos/ordinary/libraries` runs on four nodes with disks of their own, which die with them. A case is named `Workload-host-plan`, and takes about half a minute.
The host is `actor`, `async`, `threaded`, `task` or `generator`. **Not all are right:** see [the known issues](../docs/known-issues.md) and [the runs](library-workloads.md).

| Plan | Faults |
|---|---|
| `worker`, `node` | Three such deaths |
| `freeze` | Two freezes of five seconds, and a worker's death between them |
| `storm` | Six deaths, two of them in or just after a recovery |
| `siege` | Twenty faults in a random order |

## On real machines

The clients and the checker need only an address and the key, so the faults can come from outside. Put this repository
at the same path on every machine, and run from its root. `ALL` lists the nodes, as `10.0.0.1:7733,10.0.0.2:7733,...`.

```sh
export UPWELL_KEY_FILE=/etc/upwell.key  # The same 64 hexadecimal digits everywhere.

# Node N. The very first start of node 1 founds the cluster: there, put `--retention-s 86400` in place of --join.
upwell node --dir /data/node --id 0000000N --listen 10.0.0.N:7733 --key-file $UPWELL_KEY_FILE --join $ALL >> out/nodeN.log 2>&1

# Any number of clients, each with a name of its own. End the faults before the clients end.
python -m chaos client --address $ALL --records out --name c1 --seconds 600 --seed 1

# Gather every machine's `out` under one folder, on a machine that reaches the cluster.
python -m chaos read --address $ALL --records gathered
python -m chaos check --records gathered
```

Workers write to the clients' `--records` folder too, so gather it from the nodes' machines as well.
A client may be killed, but its record must not lose power. Restart a node with the same `--id`, even on an empty disk.
Kill a node before its workers or together with them, since the checker is not told of workers killed from outside.

## Earlier results

These are of commits before `d39d859`. Several of the mechanisms that they name are gone, such as bookings, hotlines and children that ran inside their parents.

### On one computer

It has 32 cores. Each run was confined to eight unless it says otherwise, and often several ran at once.

| Commit | Run | Faults | Operations | Longest wait | Verdict |
|---|---|---|---|---|---|
| `1af424f` | 180 s, seed 1 | 45 | 191,371 | 9.5 s | Passed |
| `ade8806` | 120 s, seed 3; only flipped bits, torn tails and mass kills | 26 | 91,323 | 6.5 s | **Failed**: finding 1 |
| `2c2a332` | 180 s, seed 1, on two cores | 38 | 67,910 | 10.8 s | Passed |
| `2c2a332` | 240 s, seed 4; only lost disks, power, partitions and kills | 47 | 138,966 | 10.8 s | Passed |
| `3e563a7` | 180 s, seed 1 | 45 | 162,190 | 8.7 s | Passed |
| `20c2236` | 180 s, seed 1 | 43 | 151,685 | 8.8 s | **Failed**: finding 1 |
| `892a3e1` | **One hour** | 855 | 3,387,041 | 15.5 s | Passed |
| `ef37af9` | 180 s, seed 1 | 46 | 177,230 | 9.1 s | Passed |
| `ef37af9` | 120 s, seed 3; the faults that first showed finding 1 | 27 | 85,100 | 6.3 s | Passed |
| `5c927cb` | 180 s, seed 1 | 45 | 177,172 | 8.1 s | Passed |
| `50d9d07` | 180 s, seed 1 | 46 | 183,812 | 9.0 s | Passed |
| `4e56905` | **One hour**, seed 2 | 788 | 1,855,453 | 17.7 s | Passed |

The first run and the first hour had no tasks with both arguments and `max_retries=0`, which are what showed finding 1. Only the
last five had rollouts that record what they are shown. No run found 6 to 8, which came from reading the code.

A second hour, on `ef37af9`, was killed from outside after 27 minutes, 378 faults and 1,616,778 operations, so it counts
for nothing. Its closing reads by ID never ran. Given its records, the checker reports 107 results and two histories that
nobody read, and no wrong value.

### Since the fast paths

The runs above had none of the fast paths. For these the workload was extended to reach them. The machine was busy with other work.

| Commit | Run | Faults | Operations | Longest wait | Verdict |
|---|---|---|---|---|---|
| `b00beb0`, shrunk | 180 s, seed 7 | 37 | 103,936 | 11.9 s | Passed |
| `fb49229`, shrunk | 150 s, seed 8; nine kinds of fault | 34 | 90,643 | 7.1 s | **Failed**: finding 15 |
| `ef489a1` | 180 s, seed 1 | 39 | 92,914 | 6.0 s | **Failed**: finding 16 |
| `b8c5e4b` | 180 s, seed 1 | 34 | 48,595 | 24.0 s | Passed |
| `9284d15` | 150 s, seed 10, on four cores; six kinds of fault | 19 | 31,701 | 19.6 s | Passed |
| `82c6001`, shrunk | 240 s, seed 9 | 46 | 98,349 | 12.9 s | Passed |
| `f38690d`, with all the fixes below | 180 s, seed 1 | 44 | 118,114 | 13.4 s | Passed |

One more is left out, since its source files were changed under it and a worker could not import them. Both failures
were rare races, which the aimed tests of findings 15 and 16 show more surely than a passing run rules them out.

Seven nodes and a light load never reach some paths. A *shrunk* engine does: in `crates/store/src/copies/limits.rs` its messages
are 16 KB, snapshots 512 KB, segments 1 MB, open jobs 8 and the fan-out of names 1. It also printed a line on each path:

| In the run on `fb49229` | Times |
|---|---|
| Calls by a hotline | 85,699, on 1,409 hotlines |
| Children run inside their parents, and those revealed to the node once begun | 182,334 and 48,250 |
| Saves held back for a result | 7,857 |
| Writes of the log by the loop, and those that failed | 857,272 and 3 |
| Snapshots and promotions beside the loop | 134 and 33 |
| Counting each replay again: bookings, cached lookups, letters in parts, encoded jobs | 19, 2,291, 2,496 and 331,571 |

`make chaos` itself never caches a lookup, and the rest of the last two rows was not counted in it. Relays of blobs and the recovery lane
were not counted. The disks are images that lose what the file system has not synced, but not what a drive has cached.

**Tests that changed after `4e56905`** were read for anything looser. One was, and is exact again: `test_errors.py` accepted either
of two stand-ins for each unpicklable error. The count of schedulers is still exact, and follows from one for 8 nodes, not 16.
The simulator now demands that a driver's self-holding actors end by themselves. It has 23 kinds of fault, not 21, and more
scenes, so a seed draws each older one a little less often. It excuses more only in its new scenes: a call that may be cancelled or
crashes may be missing, an actor with `max_restarts` may die, and a paced or unseeded generator need not end.

### After the fixes for those

The check was repeated. Three runs went side by side, on five cores each.

| Commit | Run | Faults | Operations | Longest wait | Verdict |
|---|---|---|---|---|---|
| `761937d` | 24 minutes, seed 11 | 276 | 635,909 | 16.5 s | Passed |
| `761937d` | 24 minutes, seed 12 | 287 | 597,174 | 17.1 s | Passed |
| `761937d` | 24 minutes, seed 13 | 276 | 657,779 | 22.0 s | Passed |
| `1437ec9`, with the fixes for findings 17 to 22 | 9 minutes, seed 18 | 107 | 241,526 | 24.8 s | Passed |
| `1437ec9` | 9 minutes, seed 19 | 110 | 254,432 | 20.3 s | Passed |
| `1437ec9` | 9 minutes, seed 20 | 107 | 241,009 | 19.9 s | Passed |

Four runs on `71ceef4` were stopped unjudged, to make room for the last three. No run showed any of findings 17 to 23, which
came from reading the earlier fixes and from the simulator (`cargo run --release -p upwell-sim -- --seeds A..B`):

| Commit | Seeds | Failed |
|---|---|---|
| `761937d` | 100000..175000 | 146261: finding 21 |
| `71ceef4` | 200000..250000 | 220130: finding 22 |
| `1437ec9` | 100000..200000 | 183743: finding 23 |

On `761937d`, `python3 crates/sim/plant_bugs.py` caught all 43 planted bugs. Two more things were tried by hand on it:

- **Blobs in stripes**, which the runs above have too few cores for. Five nodes on 32 cores passed round 2,039 values of 4 to 48 MB
  through 26 kills and 10 freezes. All 16,312 reads had the right hash.
- **A placement group that gives way** lost no actor's state and used no retry, with `max_restarts=0` and `max_retries=0`.

**Four changes to tests** were read again afterwards, and none hides a fault. `9284d15` lets the simulator wait
for a task that is still computing, within its old limit on work; all must be collected afterwards as before. The test that `ac2e36f`
put in place of one for removed behaviour fails on the engine before it. `36a39a2` and `1b98564` change only how a test sets out.

### The closing audit

The promises were listed afresh, checks were added for the new ones, and all were repeated. Each run had five or six cores
of a busy machine. `a293020` fixes finding 26, and has the leader wait longer on a slow network. Later runs checked `c2d5d8f`,
which fixes finding 25, and `e968b30`, which fixes finding 28.

| Commit | Run | Faults | Operations | Longest wait | Verdict |
|---|---|---|---|---|---|
| `3082ff7` | **43 minutes**, seed 31 | 530 | 1,407,569 | 17.9 s | Passed |
| `3082ff7` | 14 minutes, seed 32, `--cpus 1` | 172 | 355,360 | 14.7 s | Passed |
| `3082ff7` | 12 minutes, seed 33; only power, damage and kills | 139 | 344,778 | 14.1 s | Passed |
| `3082ff7` | 10 minutes, seed 34; only broken links, partitions, kills and freezes | 116 | 359,247 | 10.6 s | Passed |
| `a293020` | 690 s, seed 41 | 120 | 198,211 | 15.0 s | Passed |
| `a293020` | 690 s, seed 42; thirteen kinds of fault that test failure detection | 130 | 309,008 | 11.7 s | Passed |
| `a293020` | 300 s, seed 43, with the test bed edited to have 14 nodes; seven kinds, mostly of the network | 56 | 120,984 | 15.9 s | Passed |
| `c2d5d8f` | 300 s, seed 51 | 61 | 144,254 | 9.1 s | Passed |
| `c2d5d8f` | 300 s, seed 52; only the eight faults of power and disk | 43 | 109,724 | 13.4 s | Passed |
| `e968b30` | 150 s, seed 61 | 31 | 97,788 | 8.6 s | Passed |

| Commit | `upwell-sim` | Failed |
|---|---|---|
| `dd2871e` | `--dense --seeds 0..66000` | None |
| `3082ff7` | `--seeds 3000000..3100000` | None |
| `3082ff7` | `--dense --seeds 3100000..3170000` | **3164359: finding 26** |
| `3082ff7` | `--broken-links --seeds 3200000..3270000` | None |
| `a293020` | `--seeds 3300000..3320000` | None |
| `a293020` | `--dense --seeds 3400000..3410000` | None |
| `a293020` | `--broken-links --seeds 3500000..3510000` | **3501538: finding 27** |
| `c2d5d8f` | `--seeds 4000000..4005000` | None |

On `3082ff7` all 45 planted bugs were caught, and the 351 tests of the files named above, with `test_errors.py` and
`test_concurrent_actors.py`, passed. Two runs of 150 s on `a19593d`, with a line printed on each new path, show what the workload reaches:

| Path | Times |
|---|---|
| Gets of a list that an error cut short | 1,045 |
| Kills and cancellations that were held; of those, for a booking | 242; only 3 |
| Hotlines hung up for a successor | 2,527 |
| Parcels granted, and results that were pooled | 15,459 and 72,079 |
| Letters of luggage | 18 |
| Files used again, and syncs shared by several files | 16,811 and 894 |

**Tests and oracles that changed after `4111625`** were read for anything looser.

- The oracle excuses more in three places, each only where nothing outside can tell two attempts apart. They may have made one result
  from values that differ in an ID alone (`f3523ed`), or given one error from different pasts (`f3bbe0a`): what a client itself reads
  must still match exactly. And it waits, within its old limit, for a task whose cancellation was lost with its driver (`2eb7991`).
- The simulator's workload cancelled a call only where one rollout had the actor, and so **steered clear of finding 24**. It no longer does.
- `077ae8c` deleted the tests of a rule that it removed. Their replacement fails with the new rule taken out. `12e7f77` expects
  another number of voters, which is still exact.
- The main job's checker skips updates that have no samples. A record with an update's samples removed still fails, by the gap in turns.
- The older tests in `crates/scale` now ask that no child be kept, which is the load that they always had. Their limits are the same.
- The other changes move tests, share their helpers, or make them stricter.

### The same run, many times over

One run that passes says little of a bug that strikes one run in ten. So `python -m chaos run` was repeated on seven machines of four cores, each
running its own cluster, without PyTorch. About two runs in five had seed 1 and no flags. The rest had other seeds, or `--durability memory`.

| Commit | Runs | Failed | Why: see [the journal](bugs/early.md) |
|---|---|---|---|
| `a5b795d` and `3e964fe` | 23 | **3** | A shard panicked on a helper's negative window. Fixed in `405c4b5` |
| `405c4b5` | 40 | **4** | Three re-runs forked on an argument that equalled a PID (`b45f9cc`). Cached code outlived its modules (`88d5fe7`) |
| `b370eaa`, probably with the fix in `88d5fe7` | 7 | **1** | A submission raised `TypeError`. Probably a cancellation during a change of environment (`625a2c4`) |
| `88d5fe7` | 14 | **1** | An async actor's replayed reply differed. Probably a PID again (`da929e0`) |
| `a5bf6e4`, with those last two fixes | 7 | 0 | |
| `1e723d3`, with snapshots | 21 | **9** | Eight warned of a read that was the engine's own (`3ae7ee9`). In one, two kills were taken for a fatal input (`4df135a`) |
| `3ae7ee9`, with exclusive sessions | 30 | 0 | |
| `4df135a` | 18 | 0 | |
| `315139e`, with small blobs mirrored | 12 | 0 | |

From `1e723d3` on, about seven runs in ten had seed 1 and no flags, and some of the rest had `--run-ahead`. The two kills had not been mended in the thirty
runs that passed, so such a row does not show that nothing is left. Five more, with seed 1 on `a5b795d` and `b370eaa`, passed on one computer that had up to three
times as much work as cores. There the longest wait was 41 s, and the long waits that we traced were nearly all for workers that import PyTorch.

[The guessed causes were looked at again](failures-that-came-and-went.md).

### Tests and checkers that changed from `7f24c47` to `315139e`

They were read again afterwards, for anything looser.

| Change | Is it as strict as before? |
|---|---|
| The simulator's clients now drive the real session | **It was not.** Any fault of a session made its process leave, which excused the rest of its work. That now fails the seed, unless the node ended the session. The old clients' other checks are kept, and go by the wire |
| The voters' storms, a new test, were allowed 20 s in place of 10 after seed 14862 took 13 | **It was looser than it had to be.** The longer wait is by design, but only for 30 s after a pause. Otherwise the limit is 10 s again. Seeds 0 to 14,999 pass |
| `take_cue` is unrecorded | Yes. A replay is entitled to hear that its rename succeeded, and would freeze a second node. `gambler` keeps a recorded rename, and asserts its outcome |
| The allowances for running ahead | Yes for other programs, and for all that a driver reads. What such a program's workers saw is compared only within one life of one node, even if that life never ended, and with any result made from it |
| Attachments and savepoints | Yes. With `memory` durability a lost attachment now excuses what a lost tail did. The simulator takes no savepoint in a program that runs ahead, so only `make chaos` tries the two together, and it does not require that any image be restored |
| A large result's round trips are judged against a small one's | The bound is up to 2.33 in place of 2.2, where before these changes it was 3.7 |
| `memory` durability meets a power cut everywhere | Stricter |
| The test of a full disk tops its ballast up while it waits | Yes. It failed once, probably because values that it had dropped were deleted after it had measured the room |
| `deny.toml` allows BSD-2-Clause, and the notices leave out Zstandard's GPL text | Neither judges a fault. That text is of a licence that we do not take |

On `3ae7ee9`, with the first of those mended, `plant_bugs.py` caught 75 of its 79 bugs in 3,000 seeds. It missed `answer-another-question` and
`kill-before-a-reply-is-repeated`, as `7f24c47` does too; `show-a-shared-child-unsaved`, which there fails one seed in 3,000; and
`report-an-entry-without-its-attachment`, which is new, and whose like the model catches. The second has since gone with its mechanism. Each of the other three
was planted again, and fails unit tests: those of `matcher.rs`, of `private.rs` and of the store's `attachments.rs`.

### On separate machines

The engine was that of `ef37af9`. Each node had a virtual machine with two cores. A power cut there kills every process
without closing its connections, and drops what the node had not synced.

**Faults under load on ten nodes: passed**, with 496,779 operations in 540 s and a longest wait of 13.2 s. Three drivers ran on an
eleventh machine. Two ran beside nodes, and were replaced whenever they lost power.

| | |
|---|---|
| Power cuts | One machine five times, two behind a partition, three together, and all at once four times, once only 4 s after they had been restarted |
| Partitions | Two of a minority, two one-way, and one into halves |
| Frozen | One machine twice, and all at once |
| Clocks | Three set 25 hours ahead and two 25 hours back, for 30 s |
| Gone for good | The founder's machine was destroyed, and later a node was drained |

What workers on the destroyed machine wrote down in about its last minute was lost with it, and so was not judged.

**Again on `4de9522` and on `50d9d07`: both passed.** Unlike the rest of this section, these runs had the fixes for findings 6
to 8, and rollouts that step a declared actor in lock step. Each commit was run once, for 280 s, with machines and drivers laid
out as before. Power was cut to one machine six times, to two together, to three behind a partition, and to all ten twice.
There was a partition of a minority, one into halves and two one-way, and one machine was frozen for 8 s. Every machine's
record was judged, no node ended by itself, and all ten were ready at the end.

| Commit | Operations | Longest wait | Rollouts | Seen to run again | Of those, declared |
|---|---|---|---|---|---|
| `4de9522` | 342,781 | 10.4 s | 7,044 | 22 | 16 |
| `50d9d07` | 294,095 | 10.3 s | 5,973 | 24 | 15 |

**A job** stepped an actor 600 times. The machine that submitted it was destroyed, and the one that ran it then lost
power. It ran again on a third, and every step was applied once.

**Losing one node of eight** in the main job (`--seconds 70`), timed from the last packet that its machine sent. The limit
is 3 s of work, and every answer was right.

| Power is cut to | Work lost | Longest stall of a simulator |
|---|---|---|
| A node with no role, which then refuses connections | 0.31 s | 1.51 s |
| A voter, which stays silent | 0.27 s | 1.67 s |
| The leader, which stays silent | 0.42 s | 2.97 s |

**No false deaths.** Eight nodes ran the main job with `--seconds 600 --share 1`, and none was declared dead. But the cores
were only 81 to 84% busy, so it was run again with two endless loops on each machine as well. Then every
machine was over 99.9% busy for ten minutes, none was declared dead, and every answer was right.

### Findings

1. **A damaged blob used up a retry** (`ade8806`). A node that found a task's argument damaged on its disk ended the
   worker, and counted that as a crash. A task with `max_retries=0` failed, though two good copies existed. Fixed
   in `2f144a2`.
2. **`make build` failed in a fresh clone** (`2c2a332`), because it needed a newer pip than it installed. Fixed in
   `ff29270`.
3. **A cluster that waits did not say why** (`2c2a332`, tried by hand). With `memory` durability and every node killed, it
   rightly did not go on, but no command or log said that the end of its log was unknown. Fixed: `upwell status` says so.
4. **"The rest carries on" needs most voters** (`2c2a332`, tried by hand). On eight nodes, the three copies of one shard
   were also three of the five voters, and without them unrelated tasks waited too.
5. **A driver never gave up on a frozen cluster** (`3e563a7`, tried by hand). With every node stopped by SIGSTOP,
   `remote()` still waited after the five minutes at which it should say that the outcome is unknown. Fixed.
6. **A booking could block a healthy actor for ever** (`ef37af9`). After a crash, an actor's other callers wait for the
   declared rollout that was stepping it to run again. If actors held every surviving core, it never did (3 tries of 3).
7. **A slow restore gave one call two replies** (`ef37af9`). The booking timed out while the rollout waited 25 s for the
   actor itself, and another caller got in. Seven steps were then shown other replies than before (1 try of 2).
8. **So did back-pressure** (`ef37af9`). A worker asks for room after every 4 MiB that it submits, which a re-run in another
   worker does at another step, and that ended the booking (3 aimed kills of 4). In 7 and 8 only the attempt that died
   had seen the first replies. All of 6 to 8 are fixed in `27f85bb`, and each then went right in 4 tries of 4.
9. **The simulator's bound on an idle disk had become weaker** (`ba847d1`). The old bound, in bytes, did raise false
   alarms: in 3 seeds of 80,000, each for one file of 28 or 29 KB among segments of 2 KB. But the new one, in files, passed
   a log that never ends a segment in all of 1,000 seeds, of which 421 broke the old. Since `5c927cb` both apply, and only a
   file's last frame is excused.
10. **A child that its parent had not asked for could block the parent for ever** (`d6536ae`). While it waited for an actor, a
    task ran its brief children on its own thread. One that waited for the parent's next move never ended. Fixed in `ac2e36f`.
11. **A false claim about a child that runs in its parent is not checked** (`d6536ae`). After a worker's crash, the parent's two
    attempts read two values, with no error. Nothing outside the parent sees both. This stands.
12. **Cancelling a declared task did not cancel its declared children** (`d6536ae`). Fixed in `3bb73b5`.
13. **A cancellation was dropped if its call was waiting behind a hotline or a booking** (`d6536ae`), and the call took effect. Fixed
    in `3bb73b5`.
14. **A kill did not wait for a booking** (`d6536ae`), so a re-run found the actor dead in calls that it had seen answered. Since
    `b8c5e4b` it waited for 30 s at most, and since `033ae06` it waits unless a call hangs.
15. **A detached actor was collected, with its state** (`fb49229`). It was looked up while its owner was down, and then moved to a
    node that had been passed that handle. Fixed in `2f4bbb1`. `test_borrowing.py` failed 3 times of 3 before, and passed as often after.
16. **A living driver was taken for dead** (`ef489a1`). It closed its socket to follow its shard, and the old primary logged that as
    its death just before it was fenced. The driver got `SessionLost` (2 aimed tries of 3). Fixed in `8cea286`.
    Its test in `test_outages.py` failed 4 times of 4 before, and passed as often after.
17. **The end of a gone driver's actor did not wait for a booking** (`761937d`), so another driver's rollout, run again, found it dead
    in six calls that it had seen answered. Fixed in `b8476cb`, and tested in `test_stepping.py`.
18. **A kill that only restarts ended the booking after its 30 s** (`761937d`). Another caller got in, and the re-run was shown other
    replies. Fixed in `b8476cb`, and tested by `a_recovering_session_outlasts_a_restart_that_has_given_up_waiting_for_it`.
19. **A call that has not begun may be past cancelling** (`761937d`), if a hotline or a booking has already let it in. It runs, and its
    caller gets the result. Since `033ae06` that holds only if the cancellation had to wait for a re-run.
20. **A returning driver was taken for dead** (`761937d`) if its shard could not save for five seconds while it waited to be welcomed.
    It got `SessionLost` (3 tries of 3). Fixed in `4c66247`, and tested in `test_outages.py`.
21. **One damaged copy and two drains lost a value** (`761937d`, simulated). New copies were accepted without the blob that their primary
    had just found damaged, and the drained nodes then deleted the good ones. In `e3c72ba` they waited for about 16 s at most,
    so a slower fetch still lost it. Since `a51a796` they wait until every backup has sent it or said that it lacks it. Tested by
    `nodes_that_drain_with_the_last_good_copies_of_a_value_hand_it_over_however_slowly`.
22. **Each link of a chain of tasks that were pinned to a dead node waited ten seconds to fail** (`71ceef4`, simulated). Nothing leaked,
    but collection came late. Fixed in `1437ec9`, and tested by `a_chain_that_is_pinned_to_a_dead_node_waits_for_it_once_and_not_at_every_link`.
    The tests of 18, 21 and 22 are in `crates/sim`, and each fails with its fix taken out.
23. **With `memory` durability, partitions can leave a shard waiting to be declared lost** (`1437ec9`, simulated; on `761937d` too).
    In seed 183743 a shard's last two copies were cut off before they heard that they were proven, so they did not offer their logs
    as intact. No node was killed, and no wrong value was seen. Since fixed. [That mode has been replaced](two-marks.md).
24. **One result can be read as a value and then as an error** (`0f22100`, tried by hand). A declared task read 42 from its declared
    child, and their node died before that was saved. The child was cancelled, and the task's re-run read `TaskAbortedError`. Only
    the lost run's side effects showed the 42, here a file. This broke P2, and for a while the promise was narrowed to allow it.
    [Since fixed](overtaken-results.md): the simulator now compares what lost runs read too, and `hard_cases/overtaking.rs` stages nine such races.
25. **A starting node may keep the wrong one of two files of a value** (`3082ff7`, by reading). It keeps the last that it lists, and checks
    only that. A power cut can leave a damaged one beside the good one, and that copy of the value is then lost. Fixed in `c2d5d8f`, which
    brought finding 28. `of_several_files_of_a_blob_the_sound_one_is_kept` fails with the fix taken out. The simulator does not run this
    code, and no run of `make chaos` is known to have reached it.
26. **A node may order a reply with a value that it finds damaged later in the same turn** (`3082ff7`, simulated). The simulator forbids that, so
    seed 3164359 of `--dense` failed. No value was wrong. Fixed in `a293020`, and the seed passes. `no_reply_lends_a_blob…` stages it.
27. **A node that reaches neither global scheduler gets no work, even if only it can do that work** (`a293020`, simulated; on `3082ff7` too). In seed
    3501538 of `--broken-links` two actors of placement groups waited 300 s so, with the links still broken. Nothing was lost.
    Since fixed: a scheduler probes a node whose reports have stopped, and the node then reports through a third. The seed passes,
    and `a_node_that_reaches_neither_of_its_global_schedulers_is_still_given_the_work_that_only_it_can_do` stages the case.
28. **A starting node that cannot read a second file of a value deletes sound files of other values** (`c2d5d8f`, tried by hand). An error
    that is not damage, such as a shortage of memory or descriptors, ends the start, and every file later in the listing is given up.
    With folders in place of the extra files, 8 to 27 of 40 sound files were lost in each of 5 tries. Without that commit at most one
    was. Other nodes' copies are untouched. Fixed in `e968b30`: the same trial then lost none in 5 tries. `a_second_file_of_a_blob_that_c…` stages it. No run of
    `make chaos` is known to have reached it. By reading, a second file that cannot be read now counts as damaged, so if the first
    really is damaged, the node loses its copy of that one value.

Others found more between `4111625` and `3082ff7`, by reading, by denser simulated faults and on real machines. All are fixed, and told in
[the journal](bugs/early.md). **No run of `make chaos` had shown any of them**, so a run that passes proves less than it may seem to.

| What went wrong | Fixed in |
|---|---|
| P1: one machine had a majority of voters, and its wiped disks took saved work with them | `12e7f77` |
| P1: a value was lost with one rotten copy and a partition, or with a half-restored copy and a power cut | `31f19c4`, `077ae8c` |
| P2: a kill that tired of waiting for a booking failed a call whose reply had been seen | `033ae06` |
| P3: after a replay an async actor began calls out of order, or forgot their order | `49ebb83`, `d597496` |
| P3: a checkpoint parted NumPy views and shared variables, or could not be loaded | `e6cec13`, `08ba91b`, `c8a087e` |
| A stream that had diverged seemed only to have been cancelled | `a1e37fb` |
| Moving a task with three million calls got nodes declared dead | `f8b5af8` |
| A broken link stalled work for as long as it lasted | `59c8d7a` |

## What `make chaos` expects to fail

Three checks are expected to fail (`XFAIL` R2, R8 and R9), each only for a program that hides its randomness with `unrecorded(saves=False)`. Those labels name past bugs with the same symptoms, not open ones. P5 has a test that is expected to fail too.

## What `make chaos` does

Seven nodes run in private namespaces, each with its own ext4 disk. Five drivers record every request and answer, while faults strike in overlapping storms: kills, freezes, partitions, lossy and narrow links, short memory, power cuts, and disks that are empty, old, torn, corrupt, full or slow. After each storm the cluster has 60 s to recover. A seed fixes the order of faults, but not their timing.
