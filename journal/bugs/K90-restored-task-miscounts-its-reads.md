# K90: a task that was restored from a savepoint aborted

**How it showed.** Under random faults a task failed with `WorkerCrashedError`. Every attempt had aborted with "attempt to add with overflow".

**Found by** [the promise check](../audits.md#the-promise-check).

**Cause.** A worker subtracts the reads that it knows of from the kernel's count. That count begins anew in a restored process, so the correction went below zero, and one sum of it did not wrap as the others do.

**Fix.** It wraps (`crates/client/src/worker/footprint.rs`).

**Test.** `restored_task_miscounts_its_reads.py`.

**Cost.** None.
