# The first version's figures, beside Ray's

Commit `33c892b`, a release build, against Ray 2.61.0, on Python 3.11.7. One virtual machine with 32 cores (AMD EPYC)
and 125 GiB ran every node, so all nodes shared one disk. It ran nothing else, but its host had other tenants. The two
engines ran in turn. Compare later figures only with ones from a like machine.

## The main job

Four nodes, 24 simulators, 10 s measured, a fresh seed each time. All nine runs passed the serial replay.
[The job's README](../benchmarks/training/README.md) defines the figures. Overheads are in ms: mean / p50 / p99 / p99.9.

| Engine | Run | Utilisation | Calls/s | Task overhead | Actor overhead | Tasks placed locally |
| --- | --- | --- | --- | --- | --- | --- |
| Upwell | 1 | 0.466 | 4,939 | 4.44 / 4.01 / 11.0 / 18.0 | 4.12 / 3.54 / 11.5 / 28.7 | 0.978 |
| Upwell | 2 | 0.425 | 4,456 | 5.62 / 5.25 / 12.9 / 20.7 | 5.15 / 4.70 / 12.5 / 25.8 | 0.980 |
| Upwell | 3 | 0.483 | 5,092 | 4.08 / 3.62 / 11.2 / 20.1 | 3.79 / 3.16 / 11.6 / 29.1 | 0.982 |
| Upwell `--declared` | 1 | 0.574 | 6,045 | 4.33 / 3.73 / 12.6 / 21.0 | 2.32 / 1.46 / 12.0 / 23.3 | 0.976 |
| Upwell `--declared` | 2 | 0.553 | 5,832 | 5.11 / 4.49 / 14.4 / 20.8 | 2.66 / 1.71 / 13.2 / 23.9 | 0.969 |
| Upwell `--declared` | 3 | 0.579 | 6,099 | 3.99 / 3.43 / 12.1 / 23.3 | 2.24 / 1.41 / 11.6 / 26.6 | 0.977 |
| Ray | 1 | 0.257 | 2,734 | 80.9 / 23.4 / 974 / 5,116 | 12.0 / 9.81 / 37.8 / 136 | 0.999 |
| Ray | 2 | 0.259 | 2,731 | 98.0 / 21.7 / 1,465 / 3,422 | 11.9 / 9.37 / 44.3 / 234 | 0.999 |
| Ray | 3 | 0.264 | 2,791 | 136 / 24.8 / 1,774 / 6,205 | 11.6 / 9.17 / 37.9 / 270 | 0.999 |

To repeat it, from the repository's root:

```sh
make build
.venv/bin/python -m benchmarks.training --engine upwell --nodes 4 --seconds 10 --json
.venv/bin/python -m benchmarks.training --engine upwell --nodes 4 --seconds 10 --json --declared

python3 -m venv /tmp/ray-venv && /tmp/ray-venv/bin/pip install ray==2.61.0 numpy psutil
/tmp/ray-venv/bin/python -m benchmarks.training --engine ray --nodes 4 --seconds 10 --json
```

The last command puts Ray in a network namespace that has only loopback.

## Smaller measurements

These come from an outside benchmark script, which checks every answer. **Each figure is a single short run**: 2 s after
a warm-up for rates, 6 s for latencies, and one round of 200 actors for `actor_start`. Their spread is unknown. The
main job's rate varied by 14% between runs, so a ratio near 1 does not say which engine is faster.

A row without nodes is embedded, by `init()` alone. "Memory" is `--durability memory`, and "declared" is
`deterministic=True`. Ray has neither, so † repeats its figure from the row above.

| Row | Upwell, per s | Ray, per s | Upwell ÷ Ray |
| --- | --- | --- | --- |
| `task_sync`: one empty task at a time | 4,143 | 255 | 16.2 |
| `task_loop`: 1,000 at a time | 43,272 | 4,942 | 8.8 |
| `actor_sync` | 4,484 | 518 | 8.6 |
| `actor_loop` | 63,402 | 3,039 | 20.9 |
| `recursion`: a tree of blocking tasks | 26,297 (49 processes) | 1,816 (174 processes) | 14.5 |
| `task_sync`, 4 nodes | 668 | 257 | 2.6 |
| `actor_sync`, 4 nodes | 664 | 624 | 1.06 |
| `task_loop`, 4 nodes | 1,453 | 4,273 | 0.34 |
| `task_loop`, 4 nodes, memory | 3,181 | 4,273 † | 0.74 |
| `task_batch`, 4 nodes: the loop inside Upwell's `batch()` | 33,593 | 3,811 | 8.8 |
| `nested`, 8 nodes: tasks create tasks on every node | 11,966 | 9,303 | 1.29 |
| `nested`, 8 nodes, declared | 117,470 | 9,303 † | 12.6 |
| `broadcast`, 4 nodes, memory: 10 MB to every node | 24.4 | 27.6 | 0.88 |
| `actor_start`, 4 nodes | 322 (5.1 MB each) | 35.0 (42.5 MB each) | 9.2 |

`simulators` is the main job in small. `rate` offers 0.5 ms tasks at a fixed rate, and in `rate_skewed` half of them
come from two nodes. Overheads are in ms: mean / p50 / p99 / p99.9.

| Row | Upwell | Its overhead | Ray | Its overhead |
| --- | --- | --- | --- | --- |
| `simulators`, 4 nodes, 24 of them | utilisation 0.525 | 2.76 / 2.45 / 7.08 / 10.6 | utilisation 0.261 | 7.50 / 5.61 / 29.7 / 73.1 |
| `simulators`, 4 nodes, 29 of them, declared | utilisation 0.659 | 2.36 / 1.42 / 12.3 / 19.2 | no result | |
| `rate`, 4 nodes, 3,000/s offered | 2,996/s | 2.07 / 2.01 / 3.28 / 4.51 | 2,548/s | 949 / 932 / 1,507 / 1,590 |
| `rate`, 16 nodes, memory, 12,000/s offered | 11,983/s | 1.25 / 1.13 / 2.66 / 3.93 | no result | |
| `rate_skewed`, 16 nodes, memory, 12,000/s offered | 11,968/s | 1.98 / 1.58 / 9.02 / 24.3 | no result | |

No Upwell row failed. Ray's three rows without a result had connected to their cluster, and were killed at a limit of
60 s, start-up included; they might have finished with longer. Upwell took 18 to 20 s on each. Ray's overhead in
`rate` on 4 nodes is a backlog, since it fell behind the offered rate.
