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
