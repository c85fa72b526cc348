# A short suite and a long one

**The problem.** `make test` took 42 to 88 minutes, and needed root, micromamba and 40 GB. CI refused six merges of eight, five of them for a single test of about 3,500.
That is about one failure by chance for each ten CPU-hours of real clusters. A suite that is to pass 19 times in 20 can therefore have about 1,800 CPU seconds of them, and that binds before fifteen minutes do.

| Option | Why not |
|---|---|
| Retry a test that fails | Several of those failures were bugs of the engine |
| Move a test out when it fails | It would empty the suite of just the tests that find something |
| Keep one suite, and [wait for spare cores](tests-on-a-starved-machine.md) | Done before. It made runs longer, and they still failed |

**The division** goes by kind and cost, and was made once. All of Rust is short, since the simulator is deterministic. So are the API's files, and those of faults that the five promises rest on.
Each other mechanism of recovery has the first case of its first three tests. Those that need root, PyTorch, JAX, the long suite's other packages or Python 3.11.4 were passed over, for the file's next test if it had one that needs none of them.
The rule keeps tests that have failed CI, such as the polling coroutine's.

The choice is a list, `tests/short-suite.txt`, and not a marker. With a marker each process would import every file, which takes 12 s and needs JAX. A name that is gone fails the run, so the list cannot shrink in silence.

**The small run of chaos** has the real clients and checker, with the two faults that need no root. It strikes by the clients' progress, and takes 50 s.

**Starting a cluster** was three quarters of the processor time of a test of recovery.

| Change | Before | After |
|---|---|---|
| A fork server walks the heap in Rust (`heap.rs`), CPU s, three runs | 0.15 to 0.21 | 0.05 to 0.08 |
| A test's `status` or `list` does not import the package, s, one run | 0.12 | 0.03 |
| A bug's program that has passed does not wait for warnings, s | 1 | 0 |

Asking through the driver's session would have saved the last 0.03 s of a look. But it would have needed a second way to list work, and many tests look while that session's node is dead.
The second's sleep in `differs` stays. A program may check a file after it, and so rest on it to see a late repeat.

## Runs

All were on 32 cores, at a load of 50 to 100 from other tests.

| What | Result |
|---|---|
| The first list, as an ordinary user on Debian's Python | One file needed JAX. Eight tests of the other 1,133 needed PyTorch, root, other packages or a later `tarfile`, and were passed over as the rule says |
| `make test` at `ced21725` | A lint error. Then six tests failed for changes that had just been merged. Each has a successor or a fix |
| Every test that may run beside others, with 3,868 in all, at `0fbb1d43` or just after | 14 failures and two errors. All have a fix or a successor, but for O422's program, which passed alone and is not explained |
| `make test` at `ccbb5868`, as an ordinary user | Passed in 13 minutes, with Rust's dependencies already built |
| `make test-worker` there | One error: a warning that a stricter check no longer excused |

Every open bug's program that may share the machine was also run on `5b4d25da`, to find what the later fixes had broken. Two pass there and failed every time since. F2700 is fixed.
[M2800](bugs/M2800-huge-call-waits-for-a-dead-machine.md) stays: it is a wait that names its cause, and undoing it would let a machine's absence fail work that fits.

## The long suite's first run

It was of `5d9658f3`, on a machine with a load of 50 to 110, and was stopped ahead of its last stage, the other Pythons.

| Stage | Outcome |
|---|---|
| Together | 3,901 passed. F85's failed, for a fork that blocked its sibling's cut, and is mended |
| Heavy | 41 passed, and five failed. Three were regressions that the short suite cannot see, and are mended: F355, K291 and F510. Two with a `DataLoader` ran out of time. They are unchanged, and pass on a quieter machine |
| Deployment, alone, chaos | All passed |

Later all 1,370 programs of `tests/bugs` that are neither heavy nor alone ran with workers ahead of the log, at a load of over 100. Eight failed. F1535's and F4651's were wrong answers, and are mended, as is a stall (F4400).
One met a full disk, and two ran out of time (L5, F6). One missed the last `SIGCONT` of a Slurm job (O3501), which was not traced. In the last a thread used HDF5 after its exiting actor had closed that, and crashed. That is mended (F2704).
