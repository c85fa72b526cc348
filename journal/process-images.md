# Images of a whole process

**Problem.** A `mujoco.MjSpec` cannot be pickled, PyBullet's world lives in C, and an actor in an endless loop has its state on the stack. All three
could only be replayed from the start. This entry is about `crates/snapshot`, which saves and restores the process itself, without privileges.

## Why it is our own code

| Candidate | Why not |
|---|---|
| CRIU | It works from outside, and needs `CAP_CHECKPOINT_RESTORE` or root. Debian's 3.17.1 also failed its own `check` on our kernel, even as root, over the layout of the vDSO. |
| DMTCP | It needs no privileges, but each process must be started under its preloaded library and its coordinator. Neither Debian 12 nor PyPI has it, so a wheel could not depend on it. We did not run it. |
| The simulators' own saving | In an earlier trial MuJoCo's XML moved masses by 5e-6, and PyBullet's `saveBullet` was exact in none of five runs. |

We found no crate for it, though we could not search the registry and looked only by name. `zstd`, `object`, `rustix` and `xxhash` do the parts that
are not our idea.

## How it works

`capture` stops the other threads in a signal handler, forks, and lets them go. That is the whole pause. The child forks once more, so that one copy
stays frozen while the other allocates and writes. Each page is known by its digest and is stored only if no earlier image has it.

`restore` builds the image's whole address space in an unused range, with ordinary code that can still fail and return. Then a loop of a dozen
instructions unmaps everything else, moves each region into place with `mremap`, and jumps. So there is no separate restoring program to ship.
A trial is the same in a fork, which restarts the threads and exits before any of them runs on.

## What it costs

Measured with `python -m benchmarks.images`, on four reserved cores of a machine whose other cores were overloaded. A timer interrupts each loop, and
the delta is taken 2.5 s after the full image. The restore is of both, from memory. Every run went on bit for bit as its undisturbed twin did.

| Subject | Memory, MB | Pause, ms | Full image: MB, writer's CPU ms | Delta: MB, writer's CPU ms | Restore, ms |
|---|---|---|---|---|---|
| Sets and a generator | 19 | 2 | 3.8, 64 | 1.0, 22 | 29 |
| MuJoCo, with an `MjSpec` that changes | 39 | 6 to 7 | 7.7, 159 | 0.9, 42 | 68 |
| PyBullet | 39 | 4 to 7 | 6.9, 140 | 1.5, 53 | 47 |
| PyTorch 2.16 and Adam, on two threads | 406 | 16 to 21 | 107, 1,178 | 13.5, 269 | 499 |

A run three minutes earlier paused PyTorch for 28 and 31 ms. The process also pays a fault for each page that it next writes: the median of seven
captures added 12 ms in the kernel for MuJoCo and 8 ms for PyTorch. So 3% of a core buys a delta of a simulator about every 2 s, and of this trainer
only about every 10 s, before any trial restore.

**Between real machines.** Four two-core virtual machines each ran `capture` for each subject, and then `restore` for the other three's images, after
dropping their page caches. All 48 restores ended with their original's digest. Fifteen of the sixteen originals were also compared with a twin, and
matched. Restores took 22 to 179 ms for the first three subjects, and 290 to 523 ms for PyTorch, which there was Debian's 1.13, in 130 MB.
The four had the same kernel and the same processor model. **No other kernel or processor has been tried.** A lesser processor is refused by its flags,
which only a unit test has shown. The Python tests also passed on 3.10, 3.12 and 3.13, there without PyTorch and PyBullet. For AArch64 the crate passes
`clippy` and has not been run.

## Choices

**Finding what changed.** Our kernels have no soft-dirty bits, so every page that the process owns is hashed. For the trainer, one run of each:

| Way | CPU for a delta, ms |
|---|---|
| The writer reads the frozen copy with `process_vm_readv` (`32d0a9a`) | 497 to 778 |
| The frozen copy hashes in place, and the writer guesses each page's place before it looks it up | 202 to 324 |
| The same with `twox-hash`, which uses AVX2, alternated with the above | 212 to 316, against 229 to 308: dropped |
| The same with pages prefetched, alternated likewise | 199 to 286, against 225 to 335: kept |

We had taken `process_vm_readv` for the cheap way. It pins pages, and the kernel copies a shared page in order to pin it, so each capture doubled the
process's memory. Two ways to avoid hashing were not built. A page that is still shared with an earlier fork looks unchanged, but so does one that was
written and then shared with any other fork, and the image would be silently wrong. Write-protection by `userfaultfd` is exact, but needs Linux 6.7 and
is forbidden in most containers. It is the next thing to try, since hashing is the largest part of what is left.

**Threads are carried, not rebuilt.** Pausing OpenMP's pool by its own call works for that one library. Stopping a thread in a signal handler works for
all, since the kernel puts its registers on its stack. The signal is the one that glibc keeps for `setuid`, because glibc lets no thread block it.
With two Python threads that kept starting others, which computed in JAX, or in PyTorch and OpenBLAS, fifteen generations of each were restored one
from another, and every result was right. Pauses there were 15 to 83 ms, on the overloaded cores. Since then, and since the first table, a capture that finds a
thread running tries twice more, a millisecond apart, to find it waiting.

**Files are known by content,** and checked at every restore unless they are provably the same file on the same boot. PyTorch maps 3.4 GB of them, so a
library over 4 MB is known by its size, its segments and its linker's build ID. One that has been patched in place by hand would pass.

**A log travels with the process.** At first a file open for writing had to exist on the next machine, which would have stranded any trainer with a log on
its own disk. Now one of up to 64 MB is stored as pages, and is made anew where it is absent. If a file is there, it must begin with the same bytes.

## What surprised us

- **Sleepers would not wake.** Their deadlines are on the monotonic clock, which on a machine that started later is days behind. An interrupted wait is now
  made again with its deadline moved. The test captures in a time namespace, and hangs without this.
- **asyncio lost its running loop.** Before 3.12 it compares process IDs, and takes a restore for a fork. The binding corrects the ID that it noted.
- **The frozen copy hashed its own stack,** which was changing under it. Rust's checks in a debug build caught that.

## What an image declines, and what it cannot know

It declines by name a GPU, a child process ([no longer](process-trees.md)), a POSIX timer, a thread that blocks even that signal, a socket or pipe that leads out of the process, a
file that is locked, deleted or open for both reading and writing, a device with state, and memory that others may write.

These are not detected:

- The process and its threads have new IDs, as after a fork. A stored `psutil.Process()` names the old one. Locks that name their owners
  [are now renamed](cuts.md#traps).
- A deadline on the monotonic clock that native code has stored, and was not waiting for, is off by the difference between the machines.
- A pipe or socket pair with both ends in the process, or an event counter, is taken to be its own, even if it was also passed to another.
- Objects made after a restore may get other addresses than in the first run, and so another order in a set. Replays must still be compared.
