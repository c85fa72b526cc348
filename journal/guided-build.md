# The build is guided by a profile

**Problem.** A node's and a worker's time goes on [cache misses](node-time-for-a-step.md), spread over all their code. A trial with profile-guided optimisation had gained three points, but only as a recipe that nobody's install would follow.

**Decision.** A profile is kept in the repository, and every build with link-time optimisation uses it: `make build`, `make wheel` and `pip install .`. They need no further tool. `make profile` takes a new one. All of it is in `deploy/guided`.

## What it gains

The main job on a quiet machine of 32 cores, four nodes, 6 s. The two builds of one commit ran in turn. The profile was some commits old, and had never seen the hand-off between workers. Every answer was right.

| | Useful, % | p99 of tasks; of calls, ms | A step's median, ms | Nodes' loops, µs a step |
|---|---|---|---|---|
| Not guided | 64.6; 63.8 | 10.3, 10.7; 10.8, 11.3 | 0.68; 0.78 | 506; 538 |
| **Guided** | 65.1; 67.2; 66.9 | 9.2, 7.8, 7.9; 9.9, 7.1, 8.3 | 0.64; 0.58; 0.59 | 405; 403; 402 |

One further run of each met a busy host, and kept 50.3% and, guided, 47.5%. The guided build also has one unit of compilation for each crate, which was not timed by itself.

**It costs** 274 s for a clean build there, against 130, both beside other builds. `CARGO_PROFILE_RELEASE_LTO=off` gives a quick build with no profile, and `RUSTC_WRAPPER=` the unguided one. Each new profile adds 0.8 MB to the repository.

## Options

| | Verdict |
|---|---|
| Each build instruments, trains and builds again, as CPython's does | It takes over twice as long again, needs `llvm-profdata`, and would start clusters inside `pip install` |
| A kept profile, named in `rustflags` | The path must be absolute, since each dependency is compiled in its own folder. And symbols hold a hash of every dependency's version and of the target, so one update would void the profile in silence |
| **A kept profile, and a wrapper of the compiler** | Chosen. It knows its own folder, and replaces that hash with a constant |
| Sixteen units of compilation, as before | A private function is known by its unit, and any edit moves functions between those |
| Fat link-time optimisation too | Not timed: that build had not ended after two spells of about three minutes |

## When it goes stale

LLVM checks a hash of each function's control flow. One that has changed, or is new, is compiled as it would be with no profile. So is one that never ran, since the profile is sparse: recovery is not optimised for size. A new compiler changes every symbol, so take a profile with each.

Cargo rebuilds every crate when the profile changes, but knows it by its absolute path. So a `target` that is moved to a checkout with another profile fails to link, with "conflicting values" of `ProfileSummary`, until `cargo clean`.

## The programs

They are `benchmarks.shapes`, the parameter server, and `shop.py`. The last was written for this, since the others never log a line, sleep or have a thread. The main job is not among them, though it has those habits too.

- Each program's counts are scaled to one sum. Otherwise batches of empty tasks would make the path of a lone call seem cold.
- `shop.py` first had a thread pool beside its draws and its files. So it took a snapshot for each output, and the hottest function in the profile was the snapshot's.
- The kept profile, which the figures above are of, is from that version. One from the present `shop.py` has more of the appends, and passed the main job through a death, but has not been timed and so was not kept. Both were taken on a busy machine, where no result was handed from worker to worker. Take the next on a quiet one.
- The instrumentation can keep its counters in a shared map, which would outlast a killed worker. But a worker with such a map does not run ahead, so they are read from `/proc`.
