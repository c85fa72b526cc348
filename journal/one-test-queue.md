# One queue for the tests

**The problem.** `make test` took 40 minutes on 32 cores, most of them idle. Ten stages ran in turn, and nearly every test waits: for a
cluster to form, or for a death to be noticed. Each round of fixes added programs, so the time only grew.

## Where the time went

Measured at `889bb94`, on 32 cores that had other work too.

| Stage | Sum of its tests' times | As it was run | Wider |
|---|---|---|---|
| 658 bugs' programs | 5,876 s | 11 at a time | 301 s, 26 at a time |
| 1,537 tests, with Ray's libraries | 2,156 s | 6 at a time, in two stages | 216 s, 14 at a time. The longest file takes 202 s |
| Ten "heavy" files and two programs | 361 s | One at a time | Those that need quiet take about 180 s |
| 553 Rust tests | 19 minutes of CPU | One binary at a time | 65 s under `nextest`, 12 at a time |
| Slurm and Kubernetes | 161 s | Alone | Beside the queue |

## What we chose

Three phases, by what a test needs of the machine: builds and Rust's tests compute, the queue mostly waits, and the rest is timed.

- **The queue is `pytest-xdist`'s `loadgroup`.** A file stays in one process, since its tests share clusters. A test that is marked `program` has
  a cluster of its own, and goes to any. `tests/conftest.py` sorts by a rough length. Recorded durations would sort better, but are a
  file that goes stale, and only the dozen programs of over a minute matter.
- **Compiling does not run beside the queue.** We did not choose to try it, but other builds showed what it would do: at a load of 110 three tests
  ran out of time.

## What went wrong

- Three `cargo` commands at once each took every core, and the load reached 250. Each now has half.
- A test that calls `init()` failed, since the file before it in that process had connected by first use. Each file now ends disconnected.
- `pytest` kept every test's folder, 4 GB a run. It now keeps those of failures.

## An expected failure names its symptom

Any exit status but 0 used to pass for an open bug, so a broken harness would have hidden 89 programs. Each now has a line with the text that
it prints when its bug shows, and must exit with 1. We put the text in the program and not in a table, so that whoever fixes the bug meets it.
Where the wrong value depends on a race, the text is only the line of the verdict. That still tells a run from a crash or a timeout.

## Pins

`tests/requirements.txt` is resolved by `uv` for every Python that we support, and installed by `pip`. `rust-toolchain.toml` names the compiler.
We had done without that file, to spare people with a later compiler a second download. But `clippy` gains lints with each release, and they are errors here.
