# An image holds a job's child processes

**Problem.** An image or a cut declined any process that had a child. So an actor with an `AsyncVectorEnv`, a `DataLoader`, a simulator behind a pipe or a Weights & Biases run replayed its whole life,
and died or went on with another state if the child answered otherwise. This entry is about `crates/snapshot/src/tree`.

## How it works

- **The thread that pauses the process stops its descendants by `ptrace`.** What `/proc` does not show, such as signal handlers, each is made to ask for by a system call.
- **A child's pages are stored as though they lay 2^48 bytes further up for each slot.** So digests, references, deltas and the ledger needed no change, and a fork's pages are stored once with its parent's.
- **A child's descriptors are borrowed** by `pidfd_getfd`. A pipe between two children then has both ends in one table, which images could already hold.
- **Unnamed shared memory travels as a carried file does,** and is one new object at a restore. A semaphore that had a name is given it again.
- **For an image each child forks a copy that never runs.** For a cut it gives the process a `userfaultfd` for its memory.
- **A restore forks the tree again.** Each fork switches to its memory as the process does, starting from its parent's pages, so that what they had shared is shared again. The process then traces it, to start its threads.

## Options

| Question | Weighed, on paper | Chosen |
|---|---|---|
| Who stops a child? | A preloaded library with a signal handler, as in the process itself. It misses static programs, and any that clears its environment | `ptrace` |
| Who traces? | The image's writer. Yama lets only an ancestor do so | The process, once its threads are stopped: one in `waitpid` would be told of the stop |
| How does a child keep its ID? | `clone3` can choose one, for root, if it is free. A user and PID namespace needs the worker inside too, and Docker and Ubuntu refuse it. A seccomp filter needs a supervisor for life, and `no_new_privs` | It gets a new one. Each place in its C library and its program that makes a call about a process is sent through some 500 bytes that have a table |
| Which way is an ID translated? | Swapping old and new is exact for forks. But an ID that was learnt from `/proc` or from the parent would then lead to a stranger | Old to new in arguments, and new to old in results. A later child that is given an old ID keeps it |

The worker itself keeps its real ID, as before. Its waits are replaced from the start, since a thread may be in one at a cut, and `multiprocessing` is told that it is still the parent.

## Wrong guesses

- **That `mov eax, N; syscall` finds every such call.** Go makes `getppid` by a function that takes the number. So wandb's service found another parent, and ended. Three such functions are now known by their last instructions, and the table of duties is read as the call is made.
- **That one translator for each range of the C library would find room.** The engine's own patches split that into many, in a fork, and there was one gap near them.
- **That children may run as soon as they are restored.** One that ended woke a thread of the worker, which logged a line before the session had been taken over, and the worker panicked. After an image they now stay stopped until the worker is whole.
- **That a delta needs what its image did.** They listed their files in other orders, so every delta was thrown away for a new image, and a call took 300 to 1,100 ms.
- **That an unnamed socket has no address.** It was read as an empty abstract one, and the second child could not bind it.

- **That only the engine maps anything among its arena's addresses.** Go puts its heap at random. wandb's service died of `SIGSEGV` after 3 of about 80 first restores, and the kernel's log showed each address there. Its check of `getppid` and its socket had been suspected first.
- **That a child's clock could be left to jump.** On a machine that was started later its timers would stall for days. The translator now puts its monotonic clock ahead, and its deadlines back. Only then does a reading cost a system call.
- **That a delta would do for a new fork.** It had all of its pages, 18 MB for a pool of two, where an image had 4. A fork now begins a new base.
- **That only saving more could not make anything wrong.** See [K670](bugs/K670-children-had-no-checkpoint.md) for a child that ends after a savepoint. And a savepoint taken while wandb's service was starting led a replay,
  it seems, to connect before the restored one listened. A long step now takes none for 10 s after it has started a child.

## What it costs

One run each, of five calls between kills of the worker, on one node of a machine with 32 cores and a load of 60 to 100. Each reply waits for a delta.

| Actor with | A call, ms | Before, ms | The first call after a kill, ms |
|---|---|---|---|
| A shell and its Python, by pipes | 24 to 48 | 4 | 530 to 560 |
| A pool of two | 41 to 89 | 32 | |
| An `AsyncVectorEnv` of three | 71 to 119 | 11 | 890 to 910 |
| A `DataLoader` with two workers | 104 to 213 | 13 | 3,500 to 3,800 |
| An offline wandb run | 76 to 310 | 4 | 980 to 1,140 |
| HalfCheetah, rendered by Mesa's EGL, with no child | 39 to 579 | | 1,310 to 1,330 |

The figures for before are of like programs in other runs. Of the environments' pause of 35 to 68 ms, about half is stopping and asking the children, which took two wake-ups for each of a dozen calls.

Those are now made in one run, by a loop that is lent to the child for that moment (`tree/questions.rs`). At a load of about 150, a call that gives a pool of two nine pieces took 3.2 to 4.5 s, and then 2.2 to 3.1 s, in one run of four calls each.
Workers have a low priority, so each wake-up is dear there. A child still needs three, and children are asked one after another.

**Why each such reply is saved.** `Popen`'s streams and a pool's results are recorded, but what the child draws is not. An unseeded simulator behind a pipe came back with another state in all three kinds of job that were tried, and is now right in five
(`python -m chaos.ordinary --libraries 'UnseededSimulator-*-storm'`). To save only now and then would catch most seeds, and be wrong in silence for the rest.

Mesa needed only its index of compiled shaders, which it shares with other processes, to come back as private memory.

## Not done

- [Some children](bugs/K671-what-a-tree-leaves-out.md) have no snapshot. Their changes to files have [since been caught](child-changes.md).
- Only glibc 2.36 and one Go program have been restored. The forms for glibc 2.41 and for musl are from their sources, or assumed.
