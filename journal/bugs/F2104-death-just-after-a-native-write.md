# F2104: a death just after a native write made it pass for another's

**How it showed.** h5py raised `FileExistsError`, and an actor with DuckDB died.

**Found by** [the sweeps](../sweeps.md).

**Cause.** A logged write was marked as the session's only once it had been made. A covered one was marked ahead, but had to follow within 10 ms.

**Fix.** Both are marked ahead. The write may follow within 5 s, if nobody has read the file since. And a file may be shorter than its mark says, as after a power cut (`files/marks.rs`).

**Test.** `files/worker_dies_at_each_system_call.py`.

**Cost.** One more change of an attribute for each logged write.
