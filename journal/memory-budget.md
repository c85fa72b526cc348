# A node's heap has a budget, and a swap file beyond it

**The problem.** Nothing bounded what a node kept on its heap. [Small values](bugs/M1-small-values.md), [the calls since a checkpoint](bugs/M2-small-calls.md) and
[a blob that the store had no room for](bugs/M4-large-value.md) each got three nodes of four killed, with no fault at all. [Queued jobs](bugs/U7-backlog-in-memory.md) were bounded, but only by stopping their producer for ever.

## The options

| | Why not |
|---|---|
| Count each kind of thing, and refuse beyond a sum | The same bytes are in the tables, the log, a snapshot, and the second tables that a snapshot is made from. A copy that takes a shard over cannot refuse it. Each kind that was forgotten would be another bug |
| Make small values blobs once memory is short | It does nothing for jobs, histories or inputs, and each value takes a file and a sync |
| Keep the log and the tables in a database on disk | They are pure state machines that never wait for a read. Every use of them would change, and the main job would pay |
| **Let the allocator put what is beyond the budget in a mapped file** | Chosen. Nothing can be left out, no format changes, and a node that is within its budget pays one comparison for each small allocation |

Only the last was built.

## How it works

The code is in `crates/runtime/src/memory`. The budget is a quarter of the machine's or the cgroup's memory while another quarter stays free, and falls to a sixteenth as workers take that.
It is compared with the process's anonymous pages, which the allocator reads after each 4 MB of blocks of 1 kB or more. So the thread that replays a large shard is held to it too.

From three quarters of the budget those blocks come from the swap file, and from all of it every block does. Blocks under 8 MB are in an arena of mimalloc's, and larger ones have a range of the file each.
Disk is reserved by `fallocate` before any is handed out, so a full disk fails the allocation, which then takes memory after all. A hole is punched when it is freed.

The file takes room that the disk's quota sees, so a program that goes on ends in `OutOfDiskError`. A long backlog is slowed once the file is larger than the free memory. It is stopped only when neither memory nor disk could take the next snapshot.

The object store gives way too. While less than a sixth of the memory is free it lets go of what nobody is reading, and a large blob that is only being copied goes to the heap.

## What went wrong on the way

All figures are *measured*, in single runs on a machine with a load of 50 to 100, under cgroup v1.

- **mimalloc does not move a block between heaps.** `realloc` returns null for one, and the node aborted in its first test.
- **Snapshots doubled the cost.** With 550 MB of 28 kB values the primary's file reached 2,035 MB, since a snapshot builds the tables again and encodes them. But a snapshot of a log whose values are all held frees nothing.
  The tables are now measured first, without reading a payload, and it is put off until the log is twice that. With 1,100 MB the file then reached 2,627 MB.
- **Writing back every 20 ms** took nearly half of a core, most of it in flushing the TLB page by page, and the loop then faulted on the same pages again. 30,000 calls of 28 kB took 52 s.
  Writing back only after a budget's worth has been mapped, and unmapping first, they took 30 s.
- **Holes were punched by whichever thread mimalloc chose,** which was often the loop. On a disk that discards at once, turns took up to 4 s and a node was declared dead. One thread now does it, a few megabytes at a time.
- **A checkpoint stopped the loop for 9 s.** The 600 MB of calls that it cut off were encoded as a fallback, from the swap file into the swap file, and then given up for their size. A large cut is no longer encoded.

## What it costs, and what is left

A swapping node is slower: those calls went at 1,000 a second, against 1,900 before it began. A page that has been dropped is read on the loop, so its other programs wait.
A value of 28 kB takes about nine times its size on the disks of three swapping nodes, where a blob takes three.

`python -m benchmarks.envelope ROW` gave these, in one run each, with other work on the same disk. Nothing was killed for lack of memory.

| Row | | Back after its machine died |
|---|---|---|
| `small-values` | 600 MB put in 18 s on machines of 500 MB. The node had 98 MB of its own | 3.7 s |
| `replay-buffer:1000` | Took 15.5 MB a second of the 27 offered | 14.9 s, where the target is 10 |
| `large-actor` | 70% of 1.5 GB. Took 9 MB a second, and stopped for up to 12.7 s | 32 s |

The buffer of 4 GB has not been run, nor has the allocator's cost to the main job been measured.

A folder in `tmpfs`, or on a file system without `fallocate`, gives no swap file. On one that copies on write, reserving is no promise, and a full disk could kill the node. Only ext4 has been tried.
