# K864: a process that was restored from a cut lost its claims

**How it showed.** An async actor kept an HDF5 file open. At its second death on one node it ended, since its recovery "would undo what another process has written". There was no other.

**Found by** `python -m chaos.ordinary --libraries Hdf5Buffer-async-storm`.

**Cause.** Claims belong to a process ID, so that a fork counts as another process. A restore from an ordinary image renews them, but one from a cut did not.
Its later writes were then neither noted in the claim nor [covered](../covered-changes.md): the file's date moved on, and both of its marks stayed behind.

**Fix.** A restored process takes over the claims, before its threads may write. That case failed in four runs of four without this, and was exact in six of six with it.

**Not explained.** In one earlier run the check of the file passed ahead of the restore, and failed just after it. That has not been seen since the fix.

**Test.** `async_actor_keeps_hdf5_through_kills.py`.
