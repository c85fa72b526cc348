# Letting a whole program run ahead of the log

**Problem.** Ordinary code waits for a save at each `remote()`, and again before it reads each result. On eight machines of eight cores
that left 43% of the cores useful in the main job, where declared code had 69%, and a driver's plain loop of calls ran six times
slower than on Ray. No design removes those waits and keeps the promises: a result that is not reproducible is safe only once another
machine has it. `batch()` and `deterministic=True` both need an edit, and the second needs a claim that is often false.

**Chosen.** One switch, never the default, by which a program [gives up two things](../docs/guarantees.md#running-ahead-of-the-log). Its
submissions are provisional, and its jobs read each other's unsaved results on their own node.

Recovery needed no change. A worker dies with its primary, and whatever it does after a read comes later in the same log. So every
prefix of the log is a state that the shard was really in. Letters, drivers' reads and written IDs wait for the save as they always
did, so nobody who survives knows of more, except a driver, which knows only what it sent and sends that again. It is the argument
of [the two marks](two-marks.md), with the earlier mark moved back to the moment of appending.

- **The choice travels in each spec,** as one byte, and a program is known by its driver. Each value is marked with the program that
  made it, so another program's reader waits as usual, even if it runs ahead too.
- **A call runs as part of its actor's program,** whoever made it, since the actor's process has seen that program's unsaved values. A
  call from a program that runs ahead to another's actor does not begin until it is saved.
- **Declared code in such a program counts as ordinary to everyone else.** It may have read what no lineage would bring back.
- **A driver that ends waits for its submissions.** Only one that dies may lose any.
- **A write to a file by an actor still saves its inputs first,** since an exact replay needs that.

## What then stood in the way

The switch alone (`f9ab074`) gave the main job 66%. Three more changes each followed from a measurement. All figures are measured on eight
virtual machines of eight cores, with a bare round trip of 1.3 ms. Each column is one run, and the first was on other machines than
the other two.

```sh
python -m benchmarks.machines --hosts a,b,c,d,e,f,g,h --modes ahead ray --rounds 1 --seconds 8 --shapes
```

| Per second | The switch alone | With the first two changes (`7d7b112`) | Ray |
|---|---|---|---|
| `returned_refs` | 306 | 4,078 | 2,568 |
| `arguments_100kB` | 1,553 | 7,948 | 4,083 |
| `arguments_1MB` | 156 | 3,847 | 891 |
| `arguments_10MB` | 15 | **291** | 327 |
| `chain_100kB` | 1,068 | 7,257 | 2,020 |
| `chain_1MB` | 160 | 959 | 889 |
| `hot_buffer` | 4,873 | **5,115** | 7,019 |
| `one_at_a_time` | 531 | 557 | 513 |
| `stepped_actors` | 4,572 | 4,555 | 4,371 |
| `plain_loop` | 54,290 | 58,294 | 4,594 |
| `nested`, with every task logged | 581,412 | 549,838 | 33,454 |
| The geometric mean of all 21 shapes, over Ray's | | 5.3 | 1 |
| The main job's p99 of tasks, ms | 10.3 | 5.4 | 203 |

**Running ahead made one shape slower.** A parent now returns before its children have finished, so their values cannot travel with their
refs, and the driver waited two letters for each. A shard now asks for the refs in a result as that arrives, for as long as its readers
get such refs one by one (`sessions/prefetch.rs`).

**Large values were bound by the link.** Each was copied to two backups before any record named it, which is all that 150 MB/s allows.
Copying sooner could not help, but not copying could. A log entry is kept whole or not at all, so a blob that is made and freed within
one is in no state that could be recovered. The record now goes first, and only the blobs that are alive when the entry closes are
copied, as its attachments (`log/provisional.rs`). Every later save of the shard waits for those, so they are limited to sixteen of the link's
windows. A flush that is due waits a millisecond for each megabyte that may yet be freed. Neither figure was tuned.

**A step passed through the node twice.** Declared rollouts have a direct channel to their actor, and now ordinary ones that run ahead do
too. Our first guess was that the channel's own rules would do, since each end writes to the node before it writes to the other. They
do not. The node reads the two in either order, so a saved prefix could have what the task made of a reply, and lack the reply. A declared
actor would give the same one again, but an ordinary one need not. So the task now tells the node the digest of each reply that it has seen,
and the node serves it no further until the log has that very reply. If the log has another, the task's worker is ended and it runs again.

These are medians of three runs of 8 s, taken in turn, with the worst in brackets. The second row is a later commit, so it has a few other
changes too. One machine is a virtual one of 32 cores, of whose time up to 2.5% was stolen. On the eight it was 1 to 4%.

```sh
python -m benchmarks.training --nodes 4 --seconds 8 --seed 0 --share 0.9 --run-ahead
python -m benchmarks.machines --hosts a,b,c,d,e,f,g,h --modes ahead --rounds 1 --seconds 8
```

| | One machine, on 90%: utilisation | p99s of tasks and calls, ms | Eight machines, on 75%: utilisation | p99s, ms |
|---|---|---|---|---|
| Through the node (`7d7b112`) | 69.7% (67.3) | 6.8 (7.3); 13.8 (13.9) | 64.8% (62.8) | 6.0 (7.1); 13.0 (17.0) |
| With the channel | 79.4% (74.9) | 9.1 (27.6); 10.5 (15.7) | 66.5% (66.2) | 11.5 (13.0); 17.1 (20.0) |
| Its quietest run | 80.0% | 8.2; 10.1 | 68.6% | 5.8; 10.8 |
| The target | 85% | 5; 5 | 68% | for calls, the bare round trip's and 2 more: 7.9 |

The channel raised utilisation in all six pairs. The tasks' p99 was worse in all six, most where most time was stolen.

## What is missed, and why

- **The p99 of actor calls on eight machines** is set by the 2.8% of calls that cross nodes. In the quietest run steps had a p99 of 4.6 ms,
  inside the target. But offers and deposits had medians of 9.9 and 8.5 ms, since a call and its reply are each saved before they leave their
  node. That is the promise that this mode keeps, so only a design that rolls other nodes back could shorten it. None was built.
- **`hot_buffer`** is all such calls, one at a time: two saves for each, where Ray has one round trip.
- **`arguments_10MB`** is 11% behind Ray. We did not trace it. The likely cause is that a driver keeps a copy of its own of each blob, to send again.
- **One machine** is short by five points, and far from its p99s. A step's overhead has a median of 0.5 ms and a mean of 1.1, so half of the
  loss is in a tail, which is probably [threads waiting for cores](placing-wake-ups.md) on a machine that is 80% busy with useful work alone.

## Evidence

- **The simulator** (`cargo run --release -p upwell-sim -- --run-ahead`) has four drivers in five run ahead, under every kind of fault. A step
  only *glimpses* what its own program made in the same epoch of the same shard, and such glimpses must agree within that epoch. They
  count in full once a result that was made from them is shown. All else that it reads is judged as strictly as ever.
- **Six planted bugs** (`AHEAD_BUGS` in `crates/sim/plant_bugs.py`) were each caught within 100 seeds. The two about other programs
  were at first missed in 1,500, because the workload seldom had two programs share a node and an actor, so that scene was added. A seventh,
  which gives a direct channel to two different programs, was not caught in 800 seeds, so `hard_cases/ahead.rs` covers that rule.
- **Real processes.** One driver of `make chaos` runs ahead, and with `CHAOS_FLAGS=--run-ahead` all do. The report counts the reads
  that really were lost: 20 of 38,987 in one run that passed. No bug was planted in the engine there, but
  `tests/test_chaos_checker.py` shows that the checker excuses no more than it should.

**Nothing was deleted.** We looked for a path that the switch makes needless. But `batch()`, exclusive sessions, private children and
chains each remove a wait while keeping every promise, which this does not.

## A gate for the driver

A driver that ran ahead could print an ID, or note in a file that a task was submitted, and die before that was saved. Under `upwell run` it now has [the workers' net](the-net.md) with no recorder, and a call that could show anything first waits for its submissions (`python/src/driver_gate.rs`).
The net must be up before the script's first thread, so `init(run_ahead=True)` under plain `python` cannot have it.

One run each, on three nodes of a crowded machine, in microseconds of the driver's processor time and of the clock.

| | Default | `--run-ahead`, with the gate |
|---|---|---|
| A loop of `remote()` | 329; 5,027 | 14; 50 |
| The same with a write in each round | 353; 5,375 | 411; 5,857 |
| `os.stat` | 2.7; 2.7 | 6.8; 14 |

So a loop that writes in each round gains nothing now, as it would not in a worker. What passes the gate: shared memory, and native signal handlers, which may have interrupted the thread that reads the node's answers. A Ctrl-C is acted on only once the wait has ended.
For those reasons it is not the default. That would need the worker's exposure and its postponed handlers in every driver.
