# R1406: a simulator that drew its seeds from `rdtsc` or `rdrand` died in its replay

**Found by** the tester of the listed bugs. The manual had called it a limit.

**Cause.** Neither instruction makes a system call, so no snapshot was taken.

**Fix.** Ahead of an output, each newly loaded library that is not part of the installation is searched for `rdtsc`, `rdtscp`, `rdrand` and `rdseed` (`crates/python/src/nondeterminism/instructions.rs`).
A function that has their bytes is decoded, by `yaxpeax-x86`. Each such instruction gets a breakpoint. Once one is reached, all are removed, and every later output of that process waits for a snapshot. That also covers code which does not ask `cpuid` first.
The first fix had no breakpoints, and so slowed a library that only contains the instruction.

**Rejected, without a trial.** The kernel's trap for `rdtsc` catches every reading of a clock too, of which MuJoCo makes thousands in a step, and children inherit it. To hide `rdrand` needs a processor that can trap `cpuid`.
To put a jump in an instruction's place is unsafe once a library has started its threads.

**Tests.** `listed/rdtsc_kills_its_actor.py` and `listed/rdrand_kills_its_actor.py`.

**Cost.** A snapshot for each output, even if the library only times itself. So it is for later tasks of that worker.

**Second fix.** Installed packages are searched too, unless they are known (`listed/installed_rdtsc_kills_its_actor.py`). OpenBLAS and its like have `rdtsc` only for their idle threads.

**What is left.** The system's libraries, those that a wheel brings along, one with over 16 MB of code or a function that cannot be decoded, and code that is compiled as the program runs.

**It brought a slowdown,** which CI found. Arrow had been installed by `pip --target`, and so counted as the user's own code. A search of Tune took twice as long. A package beside its own `dist-info` now counts as installed.

`listed/compiled_rdtsc_kills_its_actor.py` shows what is left. To count all anonymous executable memory as such an instruction was weighed, and not tried: `ctypes`, Numba and JAX would then have a snapshot for each output.
