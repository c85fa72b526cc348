# One door for outputs that have no cut

**Problem.** An output that needed [a cut](state-with-outputs.md) left all the same if none could be had, by several ways, and mostly in silence. The node did not know, so a later replay that differed was treated as any other: a task went on by a guess.

**Decision.** What passes is waited for. Every other way leads through `Session::pass_inexact`, or its like in the node. That saves `Record::Inexact` with the reason ahead of the output, and warns. The node fails a replay of such a history at its first call or side effect that differs, unless the work has `on_divergence="warn"`. A checkpoint beyond the steps that had been sent clears the mark.

## The 37 places

A review of `9dd278cd` counted 37 places where the engine went on although exact recovery was no longer certain. They are in its order. *Compared* means that a replay which then makes other calls or replies is noticed, and turns to a cut if there is one.
The rows that name no bug or test are from reading.

| | Place | Now |
|---|---|---|
| 1 | A cut keeps failing | The door (`tests/interception/test_inexact.py`). Three causes are gone: K1309, K1310, R1904 |
| 2 | Too little memory | Waits (R1308, R1804), and then the door |
| 3 | An optional cut has no room, or rests | It waits for room (R540). The door after 10 s |
| 4 | A GPU, pickles, snapshots off, `wandb.init` | Compared, but **not behind the door** |
| 5 | A script's unlogged change | Deleted (O1303). A run of Tune keeps a cut in reserve (O1903) |
| 6 | Something is left out of a cut | Compared, and a restore warns. The cut is used at once if no difference could be noticed (F1906) |
| 7 | An image fails | A cut is taken instead, and the draw is remembered (R1305) |
| 8 | A chain is unfit, lost or doomed | A doomed one goes back to a waypoint (O1615). Otherwise compared, but **not behind the door** |
| 9 | The node does not keep a cut | The door if it had no room. Otherwise the worker had more to replay, which is compared |
| 10 | A replay's output outdates the reserve | Unchanged. A replay that is still behind turns to the reserve first |
| 11 | Three covers of a change fail | The door of row 1 has been passed by then, unless the work is replaying |
| 12 | No GIL | It is lent (F1307). The door after 16 s (F1905) |
| 13 | A send, a handler or a failed cut follows a draw | The first two wait (F1306, F1311). A handler that cannot be postponed is **not behind the door** |
| 14 | A line, row or store is repeated | Open, with a warning: F6, F13, F480 |
| 15 | Writable files, or over 50,000, are not compared | Unchanged. It matters only without cuts (F5) |
| 16 | A lock's holder is away for 300 s | Open: K54 |
| 17 | A private copy of a map is given up | Open: F6 |
| 18 | 64 MB of inputs between outputs | Unchanged, and compared |
| 19 | `fsync` fails | It raises (F1511, F2105) |
| 20 | An outcome cannot be pickled | A replay makes the request again, but not for a path of a script's class (S7211). The end of a run of Tune is logged apart (O1903) |
| 21 | A large outcome cannot be fetched | Unchanged, so a replay makes the request again |
| 22 | Rebuilding a file raises `OSError` | Waits, if the disk is full or failing |
| 23 | A claim is in doubt | A move is logged by its parts (F1500). The rest warns |
| 24 | No extended attributes; another's map over 32 MB | Unchanged |
| 25 | Over 4,096 creations, or logs | Unchanged |
| 26 | A million temporary rows | Unchanged |
| 27 | Other parameters; a commit in doubt | Fixed (F1514); narrowed (F1513) |
| 28 | Files and questions that were taken to be constant | Recorded (R1400, R1402, R1411) |
| 29 | Threads that only wait | Open: R804 |
| 30 to 33 | A replay gives up waiting for a lock, a queue, a wake-up or a turn | Unchanged, and compared. Such work has cuts, but for row 4 |
| 34, 35 | 64 MB from sockets, or in one body | Unchanged, and compared |
| 36 | A pool's result cannot be pickled, or exceeds 1 MB | Unchanged, and compared |
| 37 | A task, or an actor with a GPU, differs | It fails if its history is inexact. Otherwise it still goes on, with a warning (R1403, G14) |

## What was not done

**Rows 4 and 8, and scripts.** The door turns a warning into an error, and never makes an answer right. A GPU's last bits differ in nearly every replay, so its actors would all die. A script has `on_divergence="warn"`, so it is warned at the door, and again if it differs.

**Tried, and undone.** To mark a history when it falls back from its chain. Tasks that had gone on rightly by the matcher then failed, in the simulator and seemingly across an upgrade. That must wait until chains are restored there.

**Rejected.** To wait in every case: a cut that always fails would hang a program with no fault. The door has [since been shut](no-wait-gives-up.md) for most, by failing the step instead.

## A sample of the whole matrix

Of its 3,180 cases, 840 were run in a random order, in 50 minutes on a machine with a load of 60 to 200. The code was that from before [R2300](bugs/R2300-raced-replay-changed-files.md)'s fix.
836 passed. The other four showed that bug: `generator-warn-race-file-after`, `coroutines-default-race-file-after`, `threads-warn-race-row-after` and `task-other-race-folder-after`. The remaining 2,340 have not been run, but for those that CI's fixed set has.

Each of the four needed its kill to come before the cut that follows a change. So the matrix now also runs beside an open connection, which keeps every cut in reserve.
