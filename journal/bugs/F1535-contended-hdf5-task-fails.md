# F1535: a task that contends for an HDF5 file may fail after several deaths

**How it showed.** `NondeterminismError`: it came to changes that it had made before, with no cut.

**Found by** the tester of the core.

**Cause.** The log names each file ahead of its first covered change. That entry was meant to be saved with the change's cut, but only a gate that has a current cut holds it. So a death during that cut left the entry, with no cut and no change.

**Fix.** Such a change first has a cut that closes the gate.

**Tests.** `files/death_ahead_of_the_first_covered_write.py`. The tester's `moves/contended_hdf5_task_fails_after_deaths.py --long` failed in its eighth turn before, and was right for all 15 after. That alone would not show that there is no other cause.

**Cost.** One more cut for such work. Not timed.
