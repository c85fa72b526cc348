# F2705: a worker with a profiler spun for ever

**Found by** the tester of clients. It is the likely cause of a failure of `disks/power_cut_at_each_change.py` in CI, whose tasks have a profiler.

**How it showed.** A task that wrote HDF5 under `cProfile` never ended. Nor, now and then, did a recovered one that had no profiler but the engine's own.

**Cause.** The engine has two pending calls, for a long step and for a file that was closed. If one is queued while the other runs, Python cannot make it yet. Python 3.11 tries to ahead of each function that is traced, and then begins that instruction again.

**Fix.** Tracing is suspended within a pending call (`crates/recorder/src/pending_calls.rs`).

**Test.** `files/profiled_task_spins_for_ever.py`.
