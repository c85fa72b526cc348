# F1535: a task that contends for an HDF5 file may fail after several deaths

**How it showed.** `NondeterminismError`: it came to changes that it had made before, with no cut.

**Found by** the tester of the core.

**Cause.** Unknown, and not yet looked into. The tester's guess is that one death leaves a session unlogged, and that the cut which then covers its writes is not used at the next.

**Test.** `moves/contended_hdf5_task_fails_after_deaths.py`.
