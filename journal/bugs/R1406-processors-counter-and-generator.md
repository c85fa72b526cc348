# R1406: a simulator that drew its seeds from `rdtsc` or `rdrand` died in its replay

**Found by** the tester of the listed bugs. The manual had called it a limit.

**Cause.** Neither instruction makes a system call, so no snapshot was taken.

**Fix.** Ahead of an output, each newly loaded library that is not part of the installation is searched for `rdtsc`, `rdtscp`, `rdrand` and `rdseed` (`crates/recorder/src/nondeterminism/instructions`).
A function that has their bytes is decoded, by `yaxpeax-x86`. Each such instruction gets a breakpoint. Once one is reached, all are removed, and every later output of that process waits for a snapshot. That also covers code which does not ask `cpuid` first.
The first fix had no breakpoints, and so slowed a library that only contains the instruction.

**Rejected, without a trial.** The kernel's trap for `rdtsc` catches every reading of a clock too, of which MuJoCo makes thousands in a step, and children inherit it. To hide `rdrand` needs a processor that can trap `cpuid`.
To put a jump in an instruction's place is unsafe once a library has started its threads.

**Tests.** `clocks/rdtsc_kills_its_actor.py` and `randomness/rdrand_kills_its_actor.py`.

**Cost.** A snapshot for each output, even if the library only times itself. So it is for later tasks of that worker.

**Second fix.** Installed packages are searched too, unless they are known (`clocks/installed_rdtsc_kills_its_actor.py`). OpenBLAS and its like have `rdtsc` only for their idle threads.

**The first fix brought a slowdown,** which CI found. Arrow had been installed by `pip --target`, and so counted as the user's own code. A search of Tune took twice as long. A package beside its own `dist-info` now counts as installed.

## Every library

The second fix left out the system's libraries, those that a wheel brings along, known packages and any with over 16 MB of code. All are searched now (`clocks/rdtsc_of_any_library_kills_its_actor.py`). That took these changes:

| Problem | What was done | Measured, on a crowded machine |
|---|---|---|
| A first trial cost each worker 30 ms, and PyTorch's import 2 s | The fork server searches what it loads. Three patterns are looked for, and a function is decoded only as far as its last suspect. CUDA's data is left out, by the table for unwinding | A worker's start: 14.4 to 15.2 ms of CPU, against 12.7 to 13.8 in 0.2.0. PyTorch with CUDA: 0.23 s for 800 MB |
| To read that code in memory made it resident | It is read from the file | 395 MB of files resident after `import torch`, and not 1,119. In 0.2.0, 336 |
| One reading meant a snapshot with each output, for life, and `libstdc++` and OpenSSL are in every worker | A breakpoint is set again at the next output. So is the handler, if the program has taken SIGTRAP | |
| OpenBLAS's threads read the counter as they idle | A package's own threads do not count. The net notices that they have run | No noted step of NumPy, SciPy, pandas, scikit-learn, MuJoCo, PyBullet or h5py |
| OpenSSL may read it for each key of TLS | A package's claimed reading is emulated, and its breakpoint stays | |
| PyTorch reads it in each convolution, to order oneDNN's cache | That one function is known by its bytes. Another build costs snapshots | No noted step of a small network's training |

JAX reads the counter in some calls, probably in Abseil's locks. Its threads already gave it snapshots.
The C library, the loader and the allocator are left out, since the net's hooks call them with every signal blocked.

## `every_call`

The manual offered `checkpoint="every_call"` as the cure, and that turned on pickles, which may [miss state](K4-pickle-is-trusted.md) or be refused (`pickles/every_call_loses_what_a_pickle_misses.py`). It takes a savepoint with each reply now.
`"pickle_every_call"` is what it used to be. A class with `__upwell_save__`, a GPU or `deterministic=True` still has pickles.

Where a savepoint could not be had, a cut was tried next at first. Three programs that were right with pickles then failed: on a full disk the reply waited, and a database on a machine's own disk left the actor with no checkpoint.
So it is pickled then, with a warning, and has cuts only if that fails too. One difference remains: a snapshot waits for a machine that can restore it, where a pickle would have loaded (`environments/image_imports_from_a_taken_name.py`).

## What is left

A package's assembly that has no table for unwinding cannot be decoded. OpenSSL, NumPy and PyTorch all have suspect bytes in such places, so to count those would give every worker a snapshot for each output.

`clocks/compiled_rdtsc_kills_its_actor.py` shows generated code. To count all anonymous executable memory as such an instruction was weighed, and not tried: `ctypes`, Numba and JAX would then have a snapshot for each output.
