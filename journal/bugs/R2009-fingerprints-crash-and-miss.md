# R2009: the search for inherited state crashed, was slow, and missed some

**Found by** two testers of the second fix for [R1403](R1403-task-inherits-from-its-worker.md).

| How it showed | Cause | Fix |
|---|---|---|
| A worker segfaulted as a task began | A global array's shared memory had been closed | Borrowed memory is read through the kernel |
| A task that only read a large table took 10 to 200 ms | Large values were compared whole, or counted as changed | Undone. The work for each value is bounded, so a deep change is missed again |
| A changed result in a one-slot cache, or a cache's 17th, was missed | Only the first 16 had fingerprints | The others get theirs at the next comparison |
| So were `globals()[name]`, a cached closure, a cache in a dict, a second cache of the PID, and -1 that became -2 | Gaps in the reach and in the fingerprints | Each is covered |
| So was `EOS_TOKEN`, set by an earlier task | It passed for a credential | One that the program has set is recorded, sealed |

**Tests.** `pickles/fingerprint_of_closed_memory_kills_worker.py`, `run/inherited_state_is_no_longer_noticed.py` and `run/cached_state_goes_unnoticed.py`.
