# What one save costs, and what did not help

**Problem.** A bare C program saves on three copies in 63 µs, or 259 µs with `fdatasync`. Upwell took 300 and 650, and the
undeclared main job, whose every step waits for one, kept 52 to 55% of the cores useful.

All figures are *measured*, on the 32-core virtual machine of [the first comparison](first-comparison.md), with four nodes on
one disk. Each is one run unless it says otherwise.

**The guess was the disk.** But on `tmpfs`, where a sync is free, the main job kept 56% against 52, and with `memory`
durability 61%. Waking an idle core takes 55 µs there, and a save woke threads eleven times, six of them in a row.

| One save of an idle cluster | Before | After |
|---|---|---|
| Wake-ups of our threads | 11 | 0 while saves follow each other closely, else 8 |
| Of those, one after another | 6 | 0, else 5 |
| Packets between nodes | 4 | 4 |
| Device operations | 3 writes, 3 flushes | the same |
| Saves in `get(f.remote())` | 2, in a row | 1 |
| Time, `memory` | 297 µs | 76 µs |
| Time, `disk` | 654 µs | 329 µs |

The first five rows are counted from the code. The times are those of one call in a plain loop of `remote()`.

## Kept

- **The loop starts the log's writes itself** (`runtime/disk/volume.rs`), by Linux's AIO with `RWF_DSYNC`, over zeros that
  the file already has. Anything that could block still goes to the thread. In C, three writers in step took 234 to 247 µs
  with `pwrite` and `fdatasync`, 228 to 281 with AIO, 252 to 298 with io_uring, and 165 to 171 with AIO and spinning. So the
  gain is only the two hand-offs: 1,130 → 1,500 calls a second. io_uring is forbidden in most containers.
- **Spinning** (`link/spinner.rs`), by nodes and by callers, only after a run of short waits and while half the cores are
  idle. Without the callers' part the `memory` loop made 7,600 calls a second, against 13,200. Without yielding the core
  between looks it made 10,800. On a busy machine spinning loses: see below.
- **A submission shares its result's save** (`node/shard/sessions/pairing.rs`) if its caller has a habit of reading at once. This
  alone took `get(actor.f.remote())` from 585 to 859 a second.
- **The table of descriptors is grown at the start.** While actors started, `accept` and `pidfd_open` stopped the loop for
  20 to 36 ms at a time: Linux waits for an RCU grace period whenever a threaded process's table doubles. With that and
  the above, starting actors went from 303 to 657 a second.
- **Large blobs travel in up to four stripes.** One TLS stream moved 10 MB in 10 ms, and spent 6.5 ms of CPU at each end.
  Reading 10 MB on every node went from 34 to 59 a second. Machines with fewer than 16 cores do not stripe.

## The main job

One long run was switched between variants every third of a second, so that all met the same neighbours. The switches are
in `463c317`, and the next commit removes them. Pinning and priorities were set from outside. The two rows with
pinning are from a second run, where "all of it" gave 55.0%. Differences under about 0.7 points are noise.

| Variant | Utilisation | Step overhead, p50 / p99 in ms |
|---|---|---|
| None of the above | 53.3% | 2.48 / 7.3 |
| All of it | 55.1% | 2.16 / 7.5 |
| Replies to workers written before packets | 55.0% | 2.19 / 6.6 |
| Confirmations wait 0.5 ms for another save to share | 54.7% | 2.15 / 8.1 |
| Both, and one save in flight at a time | 53.9% | 2.38 / 7.6 |
| Nodes spin until seven eighths of the cores are busy | 54.4% | 2.18 / 8.3 |
| Actors stay awake for 2 ms, not 0.5 (not among the switches) | 52.4% | 2.45 / 9.8 |
| Simulators and nodes pinned, in five ways | 54.5 to 55.9% | 2.15 to 2.27 / 6.2 to 8.4 |
| Each node spinning on a core of its own, simulators pinned | 57.3% | 1.96 / 5.1 |
| Blobs not written to disk (unsafe; a bound) | 56.5% | 2.01 / 6.0 |

A spinner at `SCHED_IDLE` on every core, to keep cores from halting, more than halved utilisation. On a host
with busy neighbours, simulators at nice 15 or 19 gave 48.4 and 47.0% against 48.0, and a 1 ms slice for tasks 49.2%.

With every message between nodes held for 1 ms, as on a real network, pairing took the job from 43.6 to 44.7%, and a
task's median overhead from 4.9 to 4.2 ms. Holding submissions back, without also saving expected results early, gave 43.2%.

**Why 70% is out of reach here.** It allows 0.69 ms a step. Timestamps along a step's path gave these medians, in µs:

| Call to node | Node to actor | Reply to node | The save | Node to rollout | Rollout's turn | The rest (Python, lost slices) |
|---|---|---|---|---|---|---|
| 84 | 172 | 90 | 1,028 | 144 | 100 | about 390 |

One write and flush takes 284 µs at the median and 387 on average, and each node's log is writing nearly all the time. So
a record first waits for the write before it, at each of three copies, and the slowest counts. Letting writes overlap was
not built: it needs a block for each write, and in C eight writers took 310 to 340 µs each where four took 220 to 260, so
the one disk would take back most of the gain. With no disk at all the job keeps 61%. Overlapping writes have since been
tried, and spinning has been made to pay: see [a-busy-node.md](a-busy-node.md).
