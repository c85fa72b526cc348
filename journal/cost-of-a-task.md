# What one empty task costs

All figures are from 16 cores of a shared virtual machine whose load average was 25 to 45 on 32 cores, so times are
high and vary by a tenth between like runs. The counts do not depend on that.

## The budget

For a million tasks, submitted and read by one driver a thousand at a time:

| Per task | | How it was counted |
| --- | --- | --- |
| System calls, all processes, embedded | 0.46 | `perf stat -e raw_syscalls:sys_enter` |
| Context switches, likewise | 0.17 | `perf stat -e context-switches` |
| Allocations in Rust: driver, node, worker | 9, 10, 14 | A counting allocator |
| Bytes in the log, in two records | 119 | Counted as they were encoded, on three nodes |

When declared tasks on 8 nodes create the tasks, with three copies on disk, `perf record` finds 22 to 24 µs of CPU for
each: 11 to 12 in the Python processes that submit and run it, 9 to 10 in nodes' event loops, 1.3 in their disk threads
and 0.7 in the clients' own threads. That gave 370,000 to 460,000 a second. Every such task was logged, and none ran in
its parent's process unless the pool of workers was full.

A node's loop is one thread, so at that cost 8 nodes cannot pass about 850,000 a second however many cores they have.
Its profile is flat: a fifth in the tables, a fifth in system calls, a tenth in decoding. So such tasks now
[stay with their parents](kept-children.md).

## What helped

- [Bundles](bundles.md), and [not moving trifles](spilling-by-expected-wait.md).
- mimalloc. The system's allocator had been about a tenth of all samples.
- Pickling numbers, short strings and short tuples in Rust. With mimalloc, this took the embedded loop from 126,000 to
  178,000 a second, in single runs.
- Sharing a spec behind an `Arc`, and encoding small numbers without `memcpy`, which had been 13% of a node's time and
  is now 10%.
- Finding an actor's finished call at the front of its queue. A scan of the whole queue had been 15% of the node's time.

## What did not

- Keeping six small vectors of the worker's on the stack: no change that could be told from noise, so it was dropped.
- A hash that keeps a caller's consecutive IDs side by side: about 3% of a node's time, which is too little for leaning
  on how the standard table probes.
- Fat link-time optimisation with one code unit: 5 to 10% less CPU, for 100 s of linking on every build. Not adopted.

Workloads of [other shapes](other-shapes.md) have their own entry.

## Bound by something else

**Starting actors.** A new actor costs about 1,100 page faults and 8 ms of CPU, spread over the interpreter, and an
embedded node starts about 1,000 a second. On four nodes, making 200 and calling each once ran at 330 to 500 a second.
That is 400 saves in a row, of 0.75 ms each when nothing else is going on: the answers were all there 1.5 ms after the
last `remote()` returned.

**Sending 10 MB to every node** ran at about 30 a second. The CPU goes to encryption, to copies in and out of sockets,
and to checksums for the disk. Sending it [in stripes](cost-of-a-save.md) came later.
