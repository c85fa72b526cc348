# One model of what "brief" means

**Problem.** Ten thresholds in five files, from 12 µs to 1 ms, each said when a task was too brief to be worth waking a worker for, logging
or moving. Two had the same name. All were tuned on loopback, and the one that mattered most on a real network did not follow it: a task of
over 0.9 ms was offered to other nodes after waiting 1 ms, even where the move itself took 9.

**Chosen.** `crates/scheduler/src/cost.rs` has them all, as multiples of three quantities.

| Quantity | Value | What follows from it |
|---|---|---|
| One more submission | 12 µs | Briefer children are all kept. Moving a task among many costs eight of these |
| Waking a process | 150 µs | The least work in a bundle. A worker keeps four times as much, and a lone move costs five |
| A save | Measured by each shard as it runs | A move takes three, or 1 ms at least. A task is *brief* if it takes under half a move, or 0.9 ms |

We first meant every threshold to follow the round trip. But the first two rows compare processor time with processor time, and a slow
network makes neither dearer. Measuring them as the node runs was weighed and left: on a full machine they would measure the wait for a core.

Only two things changed in behaviour. One limit went from 100 to 96 µs, and tasks of some milliseconds now wait for a core, and leave in
parcels, where a move is slower than they are. *Simulated* on twenty nodes with a round trip of 2.8 ms, one run each:

```sh
upwell-scale steady --nodes 20 --copies 3 --seconds 2 --skip-seconds 0.5 --undeclared --round-trip-us 2800 FLAGS
```

| Flags | Mail a second: before | after | Task p99, ms: before | after |
|---|---|---|---|---|
| `--cores 8 --actors 6 --rewards --rate 450 --task-us 2000` | 284 | 12 | 9.2 | 9.0 |
| `--cores 2 --actors 0 --rate 300 --task-us 2000 --skewed` | 10,090 | 9,345 | 23.3 | 23.0 |
| `--cores 4 --actors 0 --rate 450 --task-us 3000 --skewed` | 13,701 | 12,336 | 21.2 | 21.5 |
| `--cores 2 --actors 0 --rate 750 --skewed` | 10,346 | 10,346 | 22.7 | 22.7 |

So it spares some needless moves, and makes nothing measurably quicker. The gain is that there is one place to look.
