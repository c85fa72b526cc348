# Changed fault tests, read again

A test that is changed beside a fix may pass because it has been loosened. So each change to an existing test in `af1d8923..b0d48d50` was read apart from the work that made it.

## Looser, and put right

| Test | What it let through | Now |
|---|---|---|
| `from_coroutines` in `test_inputs.py` | R932's error | Nothing |
| R22's program | Any error, even a dead actor | Three errors. In 76 loaded runs it gave `ConnectTimeout` twice, and once ran out of time before its kill. It now has spare cores |
| The test of another user | It passed over the new socket for keys | It tries that too. The tests of floods and garbage still do not |
| The tracer's three cases | They were deleted, and the tracer stayed behind a switch | The tracer is deleted |

## Looser, and left so

| Test | What it no longer sees | Why |
|---|---|---|
| All of exact recovery | "Runs for long, and can have no snapshot" | Load alone causes it. But it was F979's only warning |
| `own_files_follow_their_actor.py` | One actor with SQLite may have no checkpoint | The engine had stopped pickling it. Its answers are checked as before |
| The drain's count of backups | A copy that is still being made as the node leaves | A busy backup looks the same. The drain with one copy would lose data |
| A child that closes what no image holds | That the descriptor was an obstacle | The pickles by which it could tell are gone |
| `K2`'s drain | It is expected to fail again | The engine got worse there, and the known issues say so |

## As strict

- **Waits and set-up.** K75's 40 s, since a timeout is not its symptom and a pass fails it. `long_runs.py`, the batch of 20,000, R7's running alone, the libraries' first snapshots, the rotated log, and the hooks that count pickles: none changes the fault or the answer.
- **Stalls that a cut may find.** K54, K255 and the streamed command are killed at the same place.
- **Two deleted tests** asserted mechanisms that were removed on purpose: leaving a large actor to its history, and turning to pickles.
- **Other ways to the same obstacle:** snapshots off for the large file, and `saves=False` in the closed conversation. A command of unknown outcome now sends a request, since its changes to files are made once, which F865's program checks.
- **Stricter:** F800's eight cases, a pool's work that must now be exact, the faults at full size, and the reading of a driver's output.

Three later changes were read too. `stalling.py` and the twins' placement are as strict. The test of what the main job notes no longer sees a routine snapshot that is declined for the benchmark's own thread, and still sees any cut.

## A replay's copy of a note

`make chaos` once reported two holders of one bundle, twice in one run. Each pair was one note, equal in its task, its times and its node, in two workers' diaries. A replay is given the recorded clocks and worker ID, and a warm worker has a diary of its own.
The checker now skips a pair that is equal in every field. Two tasks, or two real runs of one, still differ.
