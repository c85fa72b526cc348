# C5: tasks ran as threads of one process

**How it showed.** With no fault, blocked tasks read each other's globals, variables and working directory, `signal.signal` raised, and one
task's crash failed its neighbours. A brief declared child overwrote its parent's globals.

**Found by** the audit of `d39d859`.

**Cause.** Once a node had twelve more workers than cores, it sent a task to a worker whose own was blocked, where a spare thread ran it.
And a declared task ran its brief children itself.

**Fix.** A worker has one task at a time, on its main thread. Spare threads and [kept children](../kept-children.md) are deleted.
The number of processes is bounded by the order of work instead (`scheduler/src/local/blocked.rs`). The deepest task starts first, and a task is
held back while 64 tasks, and four for each core, are blocked at its depth or deeper. They may be waiting for that very task, so the limit
rises for as long as one is held back, as the square root of the time.

That left a chain of depth N with N processes, so one of 10,000, which had finished before, would exhaust its machine. Beyond 256 blocked tasks a node that is short of room now
makes them *dormant* (`node/src/shard/sessions/dormancy.rs`): it ends the process, keeps the read open, and runs the task again for nothing once the read can be answered.
A timeout that passes meanwhile is written into the history, and a cancellation waits up to ten seconds for the task to get back into its `try`. The worker is asked first, and stays if it has anything that others might miss
(`client/src/worker/footprint.rs`). The limit on starts also rises 32 times more slowly while the blocked tasks are being answered, or a crowd of long
callers of one actor would all be started.

**What failed.** Making the longest blocked task dormant at once: one that read 200 values in turn was replayed for each, and 3 of 400 simulated seeds never ended.
So a task must have waited ten times as long as it had run. And giving a woken task only the rest of its timeout: it read its clock afresh, and saw the timeout come early.

That grace left no firm bound: about ten tasks for each core waited out theirs, and twice as many when quick runs followed slow ones. CI once counted 41 processes at a bound of 4.
It now ends at twice the bound and eight more, and the task that is due first goes.

**Tests.** `tests/test_dormancy.py`. Four in five of the simulator's seeds have a bound of 0 or 2. In `tests/bugs`: `blocked_tasks_share_globals.py`, `blocked_tasks_overwrite_results.py`, `task_off_main_thread.py`,
`crash_fails_blocked_neighbours.py` and `deterministic_child_overwrites_parents_global.py`. `tests/test_children.py` has a deep tree and a wide one.
The simulator flags any task that is sent to a busy worker, and the scheduler's own tests have a crowd and a barrier.

**Cost.** A blocked task costs a process of about 5.5 MB, or else a second run, where it cost a thread. *Measured* once, on two cores of
a machine at a load of 45: a chain of 3,000 took 25 s, and one of 10,000 took 126 s, 263 processes and 1.5 GB. That was before W2, and is what `UPWELL_BLOCKED_TASKS=256` gives.
Every declared child is now logged and
scheduled like any task. The figures in `docs/` that rest on kept children were not measured again.

With every child going through its node, the message that says a task has begun took a third more of the nodes' CPU, and a node had 55 peers where
`lasting_overflow_goes_to_a_few_helpers_and_seldom_through_a_global_scheduler` allows 48 (*simulated*). So a task that is known to be brief now goes
as a bundle of one, and sends no such message. Its first crash was free at first, since it might not have begun, which gave it one attempt more than `max_retries` allows.
The kernel resets a socket that is closed with something unread, so the node now knows whether the order was read. In a longer bundle, last words name the task
(`brief_task_killed_runs_once_more.py`, and three tests in `tests/test_crashes.py`).

**Format.** `Op::Submit` has no `child`, and `Reply::Brief`, `Place::Child`, `Step::children` and the counts of kept children are gone.

**Tasks that ask for no CPU** always fitted, so all that were queued started before any was blocked: one node asked for 4,725 workers at
once in `fib(19)`. They now stay queued while 16 jobs lack a worker, and that run took 251 processes (*measured* once).
`a_task_that_needs_no_cpu_waits_while_many_jobs_lack_a_worker` shows it.

That was not enough, since a task that waits for a submission to be saved is not blocked: on three nodes `fib(19)` passed 1,800 processes. So such tasks, from the third level down,
start a few at a time (`scheduler/src/local/pace.rs`), and a tree is run deepest first. A node now has about 200 processes for `fib(19)` and `fib(22)` alike, as it has
with one CPU each (*measured* once). Pacing them only once many were blocked failed, since hundreds start within one slow save. Long ones start at 20 a second for each core, and 40 more.
The test is `nested_tasks_that_need_no_cpu_start_a_few_at_a_time`.

`Reply::OfferDormancy` and `Op::AcceptDormancy` are new.

**Still open.** Tasks that cannot be made dormant, which [the specification](../../docs/specification.md) lists, still take a process each, so some thousands of them
in a chain exhaust a machine (`tests/bugs/scheduling/chain_without_retries_takes_a_process_each.py`). To run such a task again would repeat what it must not. So its state
must be kept. Having each task of a chain of 60 take a savepoint before it waited was tried: that took 0.11 s and 19 MB of disk a task, on three nodes, to stand in for 9 MB of its own memory
(*measured* once, at a load of 50). Its worker also stayed, and that was not mended, since the disks would fill sooner than memory does. Those 9 MB are the pages that differ from the template.
Which tasks may be dormant is the subject of [W2](W2-dormant-task-repeats-effects.md).

**Putting a task aside as an image was then tried, and worked, but is not built in.** The node's and the worker's reasons to refuse dormancy were taken out. Each task of a chain of 100, with `max_retries=0`, wrote by native code and took
a savepoint before it waited. On three nodes with `UPWELL_BLOCKED_TASKS=4`, each was ended and came back from its image, and no write was made twice. These are *measured* once, at a load of 40:

| Each image has | Most processes | Disk for a task, on all three | Time |
|---|---|---|---|
| All its pages | 52 | 21 MB | 50 s |
| Only the pages that the first task's lacks | 49 | 5.4 MB | 34 s |

There the tasks took their own savepoints, and passed the first image on by hand. What a fix would still need has not been written:

- The image must be taken only once room is short, when the task is already inside `get`. No savepoint can be taken there.
- An image that cannot be restored falls back on a replay, which such a task must not have.
- A script's private node keeps no savepoints, so the program above would still fail. Nor has a task any that has threads or sockets.
