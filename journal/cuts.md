# Cuts: a delta of a whole process in about a millisecond and a half

**Problem.** What cannot be replayed must be saved ahead of the next output. An [image](process-images.md) takes 60 ms and a megabyte even when it leans on an
earlier one, since it forks and hashes every page. And it wants threads at rest. This entry is about `crates/snapshot/src/output_snapshot`, which writes only what has changed.

## How it works

A *cut* stops the other threads wherever they are, with the signal that images use. It lists descriptors and mappings, finds the pages that may have changed,
compares each with what the chain holds, and lets the threads go. A restore folds the base and its deltas, and the restored process goes on with the same chain.

- **The chain is known by digests.** A base's index already has one for each page. So a chain can begin at any image, however long ago it was taken, and nothing
  has to happen at the instant of the fork. After a restore the digests come from the folded chain, since memory has moved on by the time that code can look.
- **A page that changes gets a copy,** against which the next change is a few bytes under masks. Its first change is the whole page, which is why a first delta is 0.7 MB.
- **A cut allocates in an arena that no cut holds.** The global allocator is wrapped, and the thread that cuts is sent there. So the pause can use the same ordinary code
  as an image's writer does, while a stopped thread holds the real allocator's lock. It runs on a stack of its own for the same reason.
- **Three ways to find changes,** each exact: `userfaultfd` in its asynchronous mode with `PAGEMAP_SCAN`; that scan alone, comparing all pages; and `pagemap`, before Linux 6.7.
  A page that is written again within 16 cuts is left unprotected for longer each time, since a fault costs as much as many comparisons.

## What it costs

`python -m benchmarks.cuts`, in a real worker, on a virtual machine of 32 cores with a load of 50 to 120. Medians of 600 cuts, or of 60 where all is compared. One run.

| Actor | Pages compared / changed | Delta, kB | Pause, ms | Comparing all: pages | Pause, ms |
|---|---|---|---|---|---|
| Counter | 236 / 74 | 2.2 | 1.6 | 7,576 | 6.0 |
| The main job's simulator | 248 / 74 | 2.4 | 1.5 | 7,899 | 4.9 |
| CartPole | 463 / 93 | 2.6 | 1.3 | 8,526 | 4.8 |
| MuJoCo cheetah | 444 / 130 | 9.8 | 2.1 | 11,678 | 8.9 |
| MuJoCo humanoid | 546 / 171 | 28 | 3.0 | 11,731 | 9.7 |
| asyncio queue | 498 / 152 | 4.0 | 2.3 | 7,605 | 5.6 |
| Eight threads | 301 / 91 | 2.5 | 2.2 | 7,635 | 6.9 |
| 1 GB array, 32 kB replies | 422 / 126 | 38 | 5.4 | 272,307 | 351 |
| PyTorch inference | 397 / 124 | 9.6 | 13 | 100,527 | 88 |
| Adam, 132,000 weights | 2,381 / 1,470 | 4,300 | 23 | | |

The aim was 1 ms and 10 kB for a small actor. The size is met and the time is not. A prototype in C took 0.74 ms for the counter and 2.7 for inference, but it did not look at
read-only mappings unless their list had changed, and so could miss a page that was made writable, written and protected again. The engine's own hooks do just that.

**The roofline,** for the counter, as an estimate. It must read 240 pages and their copies, which is 2 MB, or 0.2 ms at 10 GB/s. It must look at about 15,000 page table entries and 360 mappings,
which is 0.15 ms at 10 ns and 0.15 ms at one call each. Stopping one thread takes two wake-ups, 0.06 ms. So about 0.55 ms is the limit of this design here, and we are at three times that.

| Change, for the counter | Survey, ms | Pages, ms | Pause, ms |
|---|---|---|---|
| As first written (`0d6023e2`) | 1.9 | 2.5 | 5.1 |
| Keep the layout while `PROCMAP_QUERY` shows it unchanged. The text of `maps` alone took 0.7 ms, mostly for paths | 0.5 | | |
| Stay on the thread's core, and do not ask whether anonymous pages are a file's | | 0.8 | 1.5 |

The last two were measured only together. We had blamed the size of the mappings, but each was quick when it was scanned alone and again. The likely cost is a cache miss for each page that the kernel must classify,
on the cold core where a child process ran.

That same question about its libraries' pages was most of PyTorch's 13 ms. Since the first table, the pages of a large mapping that is wholly its file's are protected too, and only those that are new or written are asked about.
That alone took inference to 4.7 ms, and left the counter at 1.5. The kernel no longer faults ahead in those mappings, and a fork copies their page tables. Neither cost was measured.

## That it is right

`crates/snapshot/tests/images/output_snapshots.rs` changes a range in each way that a tracker could miss: new mappings in place, `mremap`, `MADV_DONTNEED` of anonymous and of copied pages, writes by the kernel, and forks.
It restores after each of 60 cuts, in all three ways, and compares. Threads that race, allocate and start others are killed at random and restored from their own chain, and must hold every value that they had shown.
One run with `UPWELL_KILLS=170` made 510 kills, and all were right.

In the engine, an actor's two threads worked in one library while its workers were killed in a loop, and each reply had to continue the last. One run of 50 s each: SQLite in memory came through 34 kills, NumPy 30, JAX 22,
PyTorch 9 and DuckDB 35. Sleeping threads and a loop came through 31 kills of nodes that came back with monotonic clocks up to two months apart. gRPC had no cuts, for its sockets, and died in its replay.

## Traps

- **Closing a file gives up the process's POSIX locks on it,** whichever descriptor took them. An image's writer is another process, but a cut is not. If any file may be locked, the cut runs in a child
  that shares the memory and not the descriptors.
- **A page of a private file mapping that is given back leaves a mark,** which the scan reports as swapped and unwritten. So such pages are always read, through `/proc`.
- **A thread that has hardly run since the last cut** cannot be seen to be in its wait, and its `poll` failed with `EINTR`. Each thread's last wait is now remembered.
- **A signal that came during the pause** was handled just before a wait was begun again, so the wait never noticed it. Such a wait now ends with `EINTR`, as it would have.
- **`usleep` cannot go on,** since the return from a signal handler forgets what was left. It is begun again, and ended by the first cut after it has surely lasted long enough. To call `restart_syscall` inside the handler
  would be exact, but `pthread_cancel` would then unwind through our frames. Under the net it is exact, as `poll` is, but `epoll_wait` [still sees `EINTR`](bugs/R511-cut-interrupts-a-poll.md).
- **Locks name their owners by thread ID.** A thread that held a recursive mutex, as SQLite's does, could not release it once restored. A restore now looks for the exact form of a held lock, and renames an owner that was one of
  the process's threads. Data with that form and such an ID would be changed too, which takes ten particular words in a row. To keep the old ID in the C library instead would have sent `pthread_kill` and affinities to strangers.
- **A thread may have read the clock and not yet slept.** On a machine that was started later it would sleep for days. Threads that were running are now stopped again, up to four times in the first 85 ms, and their deadlines moved.
- **Only `smaps` has a mapping's advice,** and it walks every page table. It is read when a small anonymous mapping is new, since that is how libraries notice forks. Other advice is taken to be as it was.
- **A library that has lost its file is read whole in each cut,** as the engine's own 19 MB are once it has been upgraded under an actor. Not measured, and not mended.

## Sockets

A listener is bound again, with its options and its file's mode, and a restore is refused while a living process has the address. A connection gives what had arrived, and is then reset, or ends if its peer had closed it.
A pair that cannot be joined again as it was is declined. A socket's membership of multicast groups is lost, and nothing sees that. Ordinary images still decline sockets, since a replay may do better than a reset, and so far cuts hold only [a server's](bugs/K13-async-actor-on-a-socket.md#servers).

## Children

At first a process with a child was declined, and we took a namespace to be the only way to keep its ID. [They are held now](process-trees.md), without one.
