# C5: tasks ran as threads of one process

**How it showed.** With no fault, blocked tasks read each other's globals, variables and working directory, `signal.signal` raised, and one
task's crash failed its neighbours. A brief declared child overwrote its parent's globals.

**Cause.** Once a node had twelve more workers than cores, it sent a task to a worker whose own was blocked, where a spare thread ran it.
And a declared task ran its brief children itself.

**Fix.** A worker has one task at a time, on its main thread. Spare threads and [kept children](../kept-children.md) are deleted.
The number of processes is bounded by the order of work instead (`scheduler/src/local/blocked.rs`). The deepest task starts first, and a task is
held back while 64 tasks, and four for each core, are blocked at its depth or deeper. They may be waiting for that very task, so the limit
rises for as long as one is held back, as the square root of the time.

**Tests.** In `tests/bugs/calls`: `blocked_tasks_share_globals.py`, `blocked_tasks_overwrite_results.py`, `task_off_main_thread.py`,
`crash_fails_blocked_neighbours.py` and `declared_child_overwrites_parents_global.py`. `tests/test_children.py` has a deep tree and a wide one.
The simulator flags any task that is sent to a busy worker, and the scheduler's own tests have a crowd and a barrier.

**Cost.** A blocked task costs a process and not a thread, so a chain of depth N takes N processes, of about 8 MB each. *Measured* once, on four cores of
a machine at a load of 80: a chain of 1,000 took 78 s, `fib(20)` took 12 s and 233 processes, and 5,000 tasks that waited 10 s for one value took 459.
Every declared child is now logged and
scheduled like any task. The figures in `docs/` that rest on kept children were not measured again.

With every child going through its node, the message that says a task has begun took a third more of the nodes' CPU, and a node had 55 peers where
`lasting_overflow_goes_to_a_few_helpers_and_seldom_through_a_global_scheduler` allows 48 (*simulated*). So a task that is known to be brief now goes
as a bundle of one, and sends no such message. As in any bundle, its first crash costs no retry.

**Format.** `Op::Submit` has no `child`, and `Reply::Brief`, `Place::Child`, `Step::children` and the counts of kept children are gone.

**Tasks that ask for no CPU** always fitted, so all that were queued started before any was blocked: one node asked for 4,725 workers at
once in `fib(19)`. They now stay queued while 16 jobs lack a worker, and that run took 251 processes (*measured* once).
`a_task_that_needs_no_cpu_waits_while_many_jobs_lack_a_worker` shows it.

Still open: only blocked tasks are bounded, and one that is waiting for a submission to be saved is not blocked. On three nodes, `fib(19)` with
`num_cpus=0` passed 1,800 processes and was stopped, where `fib(20)` with one CPU each took 648. It has no program in `tests/bugs`, since that
would exhaust the machine.
