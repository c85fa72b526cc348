# Jobs' names, output and metrics

**The problem.** A lab's PPO came through three dead nodes, and the lab still would not have moved. A job had no name, no `-m` and no variables. Once it had ended it was listed with an ID that `wait` refused, and
after a restart not at all. `upwell logs` had 2,048 lines of all programs together. Busy actors kept their cores for good, and `ray.util.metrics` was dropped.

## Where a job's entry lives

| Option | Why not |
|---|---|
| A detached Python actor for all jobs | The dashboard has no session, and so could not ask it. It would take a worker on every cluster, see every job's prints, and run its first release's code for as long as its image lasted |
| A supervisor for each job, as in Ray | Twice the processes, and something must still outlast it |
| Files on each node | A lost disk takes its part of the output |
| **A table in the shard of the driver that submitted it** | Chosen. That shard already has the job's result, warnings and sources, and hears its prints |

Only the last was built. No node can read a result, so the script's process, or its node after a crash, sends the status just ahead of it. The core has no wall clock, and a worker that read one would have that recorded, so the runtime stamps each note.
A name is claimed in the registry by the script's actor, and [kept while the job is listed](bugs/O7094-two-jobs-get-one-name.md). `upwell wait` reads the result while that is retained, and afterwards the kept output.

## Output

A print is a record in its worker's shard, and a message from there. So it is saved with whatever follows it, and arrives once. A plain notice would be lost whenever either shard changed hands. Nobody waits for these records, so they cause no flush of their own.

This paragraph, and the last but one on metrics, describe 0.3.0: [the present design](exact-output.md) has replaced them. A step that had not finished prints again when it is replayed. A script's bytes have offsets. Any other print has a key: a hash of its step, its number within the step, and its text. The job remembers 32,768 keys. A count alone would drop the lines of a retry that says
something else, and would be misled by two shards' messages overtaking each other. Recording each print as an input would have been exact without a limit, but then printing would change what a crash forgets.

Output is kept in the tables, as zstd blocks of 64 kB, and so is in each snapshot of its shard. That is why it is limited to 16 MB a job and 64 MB a shard. Blobs would allow more, but only a client can write one.

## Metrics

Each shard adds up what is measured on its node, so nothing sees every update. A step sends what it has added in all, with the number of its updates, and the shard adds the difference. When a work item moves, what has been counted of its open steps goes ahead of it.
So each shard's counters only grow, which Prometheus needs, and their sum is exact. Calls to an aggregating actor would have been exact with no new record, at the price of a save for each.

A thread that belongs to no call has no count, and its updates go with its process's next cut. An actor that is restored from a pickle taken in the middle of a call counts the replayed part of that call again, and prints it again.
Ray's own libraries time most of their calls, and those metrics are still dropped.

## Actors after the script

They used to end [once no work was left](ending-a-drivers-actors.md), which a simulator that loops never allows. Sparing them while the job still has tasks was considered, for a script that starts a run and leaves. But a simulator may loop over tasks too, and a submitted script has no reason to leave.
0.3.0 gave them ten seconds, which [dropped saved calls](bugs/S7001-ended-script-drops-its-saved-calls.md). No limit can be right, since a minute of queued writes looks just like an endless loop.
So they go on until the retention period is over, and what a loop costs is taken away instead: the job is parked whenever other work wants its room, and goes on when none does. Time spent parked does not count. Tasks are left alone, since P1 promises their results.

## What it costs

One run each, on three local nodes of a crowded machine. A command's CPU time includes about 0.3 s for Python to start, or 0.7 s if it is a driver.

| | Usual | Ten times that |
|---|---|---|
| `submit --working-dir`, of 200 files and 4 MB | 0.72 s | 0.88 s |
| A line that an actor prints, of 10,000: its worker; all nodes, with the job's start | 61; 261 µs | 59; 89 µs |
| `upwell logs` of those | 0.32 s | 0.41 s |
| A counter's update, of 10,000: the same | 22; 332 µs | 15; 61 µs |
| `list jobs`, with 10 | 0.27 s | 0.27 s |

## What its first user found slow

One run each, on a machine with a load of 100 to 180, so only CPU times and counts are given.

| | Usual | Ten times that |
|---|---|---|
| Eight actors start on one machine with a `working_dir` of 300 modules and 5 MB: their workers, before; after | 4.3; 1.0 s | 30; 7.2 s |
| `submit` of 300 modules and 20 MB: the command; the nodes | 0.7; 0.3 s | 2.1; 2.2 s |
| `resume --reload` of one line in that project: before; after | 6.9; 0.7 s | 51; 2.0 s |
| `resume --reload` of 20 actors, to the job's end: the nodes | 0.7 s | 1.7 s |
| A script prints 50,000 lines: the nodes; `upwell logs` | 0.9; 0.3 s | 5.5; 0.5 s |
| 500 series of a metric: the nodes; `list metrics` | 0.3; 0.1 s | 1.1; 0.2 s |
| 20 actors are parked; are brought back: the nodes | 3.3; 0.8 s | 8.7; 4.4 s |
| 15 jobs are queued: the nodes, for 10 s; `explain` of the last | 1.4; 0.4 s | 1.6; 0.4 s |

Every worker that started together had unpacked the whole folder for itself, and synced each file in turn. Now one unpacks while the others wait for it.
It also begins the writing of all files before it syncs any: 1,500 small files took 3.9 and 2.2 s one by one, and 0.9 and 0.2 s so. `syncfs` took 5.1 and 0.04 s, since it waits for whatever others have written, and was not chosen.

## Every feature, on a quiet machine

`python -m benchmarks.jobs` has three nodes on 32 cores. These are seconds by the clock, as the median and the range of three runs of an unguided build. Each includes the start of its commands.

| | Usual | Ten times that |
|---|---|---|
| `submit --working-dir`, of 200 files and 4 MB | 0.63 (0.47 to 0.65) | 1.0 (0.81 to 1.2) |
| `explain` of a job of 6 actors | 0.26 (0.17 to 0.27) | 0.24 (0.23 to 0.25) |
| `stop` of that, until no actor is listed | 2.1 (1.5 to 2.1) | 1.8 (1.6 to 1.9) |
| `list jobs`, with 10 | 0.08 (0.05 to 0.08) | 0.07 (0.05 to 0.07) |
| A job whose actor prints 10,000 lines | 1.1 (0.75 to 1.1) | 3.3 (2.9 to 3.7) |
| `logs` of those | 0.25 (0.15 to 0.26) | 0.23 (0.22 to 0.31) |
| `logs --actor` | 0.25 (0.15 to 0.27) | 0.24 (0.22 to 0.33) |
| A job that counts in 500 series | 0.75 (0.50 to 0.81) | 0.68 (0.54 to 0.72) |
| `list metrics` of those | 0.25 (0.16 to 0.25) | 0.20 (0.19 to 0.25) |
| `resume --reload` of 6 actors that have raised, to the job's end | 2.8 (2.8 to 3.4) | 3.6 (3.4 to 3.7) |
| The same where the script has raised | 2.9 (2.8 to 3.0) | 3.5 (3.3 to 3.7) |
| An urgent job of 6 actors, which has as many parked | 3.3 (2.2 to 4.5) | 3.3 (2.5 to 4.5) |
| The parked job goes on, and ends | 1.4 (1.4 to 1.5) | 1.7 (1.7 to 1.9) |
| Two jobs of 3 actors hold each other up, until both have ended | 12 (12 to 13) | 9.1 (8.2 to 11) |
| A job of 6 actors | 0.71 (0.57 to 0.83) | 0.67 (0.53 to 0.70) |
| The same by a `py_executable` | 2.4 (2.0 to 2.4) | 2.4 (2.0 to 2.8) |
| The same by `JobSubmissionClient`, with the project | 1.4 (1.3 to 1.4) | 4.2 (3.7 to 4.9) |
| `ray.util.state.list_actors`, with 6 | 0.02 (0.02 to 0.03) | 0.03 (0.02 to 0.04) |

Most of these are fixed waits, and not work: two seconds for edits to reach every process, and two looks, five seconds apart, for a deadlock. [Packages](environments.md#what-it-costs), [a new allocation](parking.md) and [the frameworks](frameworks.md#what-they-cost) are timed on their own pages.
