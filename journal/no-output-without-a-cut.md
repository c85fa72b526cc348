# No output without its cut

**Problem.** A job that [could have no cut](bugs/R540-no-cut-can-be-had.md) was replayed, and died or mixed two runs. And some jobs [never asked for one](bugs/R804-race-in-a-librarys-pool.md).
We listed the reasons by reading every place that opens the gate, or that returns from `Cuts.begin` or a savepoint with nothing done.

| Why there was none | Now |
|---|---|
| Only native threads were noticed | Python's are too: see below |
| A budget of 1 MB a cut and 4 MB a second | Deleted. An actor pays for all that it changes |
| The gate opened by itself after 10 s | Deleted |
| After a refusal the gate stayed open for twenty times its cost. So it did in each replay, whose first new outputs then had no cut | Each output is tried. A replay lets its outputs out one at a time |
| One thread made a new output while another was still replaying | The job goes on from its reserve |
| A native library's logged change, or any system call under the interpreter's lock, left the chain behind | It gives up the lock and waits for a cut, which is kept in reserve |
| A descriptor, a mapping, a timer or a child that no image holds | It is left out of a cut in reserve, and named in a warning. A removed file is carried |
| Too little memory for a base | That is written to the disk |
| Disks that were nearly full | The output waits for room, as a reply does for its checkpoint |
| A savepoint was skipped, for a temporary file or since the last had failed | The job has cuts from then on |
| The program ran ahead of the log | Nothing had needed that exception |
| It was a submitted script | It has cuts in reserve, whose hook leaves the threads that pass on its output running |
| It may have read a secret | Its cuts are sealed: see below |

## Python's threads

A thread that a job starts is a race, and the job has cuts from its next output on. Dask's pool had escaped since a library started it, so that it took no turns, and since the net takes all of the interpreter's threads for known.

Our first thought was to note a thread only once it has *run*. That is unsound: an output may show that it has not, and a replay may be slower. So the start counts. Only a thread that an earlier task has left behind
goes by its state and its processor time, or else one use of Dask would slow every later task of that worker.

The main job's rollouts keep threads that wait for refs, and must take no cut. They do race, on a list of the idle ones. Options for telling them apart:

| Option | Why not |
|---|---|
| Excuse all of the user's own threads | Those are most of the races |
| Excuse a thread that has used little processor time | The main job would take a cut whenever a collection fell in one |
| Record the order in which waiters wake | They would have to wake only while the main thread waits, which would delay every call that the main job times. Not built, and it is what would close R804 |
| **Trace a daemon thread until its first `get`.** If it has done nothing but take one piece of work, it is a *waiter* | Chosen. It depends on no timing, and costs nothing after that |

A task with waiters fails if its replay differs.

## Secrets

A cut has all of memory, and the documents promise that what is read in `unrecorded` reaches no disk.

| Option | Why not |
|---|---|
| No cut, and fail if the replay differs | One death would cost an answer |
| Encrypt by the cluster's key | That lies in each node's folder |
| Encrypt by a key derived from the secret | A fresh draw cannot be read again |
| Give workers the shared key | A later task's image would take it to the disks |
| **A key in the nodes' memory, from which each link's is derived** | Chosen |

Each node makes a *root key* as it starts, and tells every peer the eight oldest that it knows. So they all come to have the same ones with no election, and a newcomer changes nothing. A worker asks its node for the key of one salt.

**What is left cannot be mended.** If every node loses its memory, only the disks remain. The secret must not follow from those, and the rest of the right output may be the secret itself.
So the task is replayed, and raises `NondeterminismError` at the first call or item that differs, before that takes effect. The same holds where the user has turned snapshots off.

The cuts are kept in reserve, since a next attempt has been promised to read afresh. At first a replay turned to them whenever logged changes lay ahead, as it had for clocks. Two programs that count their attempts then
slept on in their first, and a third left its scratch behind. Now what is written is compared, and only the user's own new change counts as a difference.

## What it costs

Medians of 15 tasks that make one call, on three nodes, on a machine at a load of 110 to 220. One run each, so only the proportions mean anything.

| ms a task | No cut | An image for each task | A delta from the worker's last base |
|---|---|---|---|
| Plain | 3 | | |
| It has read a secret | | 820 | 250 |
| It has started a thread | | 680 | 215 to 480 |

Of the 125 ms that such a first delta took in a profile, 93 were the pause, 15 the spare copies of libraries and 7 the base's index.

### A chain that goes on from task to task

That first delta began at the worker's base each time. So it hashed all 7,400 pages, protected them, looked for every library's copy again, and sent 1,200 changed pages whole: 1.6 MB, which three disks had to save.
Now a short task's deltas are stored as objects, and the next task's chain rests on them. It compares about 1,500 pages and sends about 50 kB. After 64 deltas, or 4 MB, it begins again.

| Median ms of 150 tasks that make one call, two runs each by turns, at a load of 60 | From the base | From the last cut |
|---|---|---|
| Plain | 4.6 and 4.4 | 3.7 and 3.1 |
| It has started a thread | 123 and 129 | 29 and 22 |

The means, with the new beginnings, were 135 and 139 against 40 and 29. A worker's first such task still takes 0.8 s, for its base. A task with a secret gains nothing, and nor does one that follows a task with over eight cuts.
It costs a `put` for each of a task's first eight deltas, and an idle worker keeps its copies of pages, up to 32 MB. In two storms, 1,100 tasks of mixed kinds were exact through 159 kills of workers and two of nodes.

To skip the cut for a thread that has been joined was weighed. But nothing shows whether it raced before that.

## Wrong guesses

- **That every cut could wait for room.** An async actor then could not start on a disk of 120 MB. So one that has only loops, and has shown no noise, still does without.
- **That the node could mark a task as exact when its chain was lost.** The simulator's unseeded tasks, which may differ, then failed in 4 seeds. The replaying worker says so instead.
- **That a task which reads a clock afresh could fail when it differs.** The first release's have no cuts, and must go on after an upgrade.
- **That every thread is a race.** JAX starts a timer and cancels it, and its programs became twice as slow. A library's timer now counts only once it fires, and tqdm's monitor never. Nor does the feeder of a `multiprocessing` queue: a test with a DataLoader took 54 s without it and 82 with, side by side, once.
- **That a mapping which is left out merely fails.** uvloop crashed on its `io_uring` after each restore. The net now refuses to make one.
- **That only the program gives its children odd descriptors.** A fork that has waited for one cut goes on during the next, and inherited what that had open in `/proc`. A test failed in 16 runs of 24.
  To read those files under the interpreter's lock left 2 of 6. The fork now closes them, and 12 of 12 passed.
- **That an async actor's noise was its own.** Once it had started a child, each wait of its loop was noise, for the loop's alarm.

## The guesses

A changed call is no longer matched by its site for anything that the engine notices. The matcher stays for what it cannot notice, which is what earlier tasks have left in a worker: `cold_cache_with_long_keys.py` and `workers_counter_shifts_calls.py`
rest on it, and the main job's rollouts read such state too. A GPU, `saves=False` and the first release's tasks also still reach it. To delete it was not tried. So no line of it has gone, and one name more is patched:
`_thread.start_new_thread`.
