# Getting the node a core while workers spin

A C program stood in for the node: it slept 300 µs and then worked for 60 µs (400 µs one time in ten), 2,000 times, on
two cores shared with three spinners. One run each, so the p99.9 is two samples. How late it woke, in µs:

| Spinners | Node | p99 | p99.9 |
|---|---|---|---|
| default | default | 7,643 | 8,719 |
| default | 100 µs slice | 3,946 | 5,298 |
| nice 10 | default | 49 | 8,903 |
| nice 10 | 500 µs slice | 43 | 8,077 |
| nice 10 | nice -10, 500 µs slice | 31 | 677 |
| nice 19 | 500 µs slice | 42 | 258 |
| `SCHED_IDLE` | default | 44 | 80 |
| default | `SCHED_FIFO` | 25 | 90 |

A short slice was expected to be enough, and was not: weight is what counts. Workers run at nice 10, which needs no
privilege. The node's loop, its log threads, its small-blob writer and the threads that move pieces of blobs ask for a 500 µs slice, and for
nice -10 where that is allowed.

Nice 19 and `SCHED_IDLE` have better tails, but let any other program on the machine starve the workers almost
entirely. `SCHED_FIFO` needs privilege, and lets a busy node starve everything else. They are the first things to try
if the tail of the real job proves too long. [Nice 19 and `SCHED_IDLE` were tried there.](sharing-a-core.md)
