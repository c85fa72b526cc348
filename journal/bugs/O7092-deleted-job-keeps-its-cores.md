# O7092: deleted job keeps its cores

**Found by** a tester of 0.3.0. A broken promise, which leaves cores taken for good. One ordinary fault. A job with `--linger-s 30` ends, and leaves a busy actor. It is deleted, so that its name can be used again, and the node that had listed it dies before the 30 s are over. The actor is never ended. It should be, 30 s after the script. With `--control` the job is not deleted, the same node dies, and the actor is ended.

**Cause.** The deadline is only in the primary's memory. A new primary makes it anew from the listed jobs (`Lingering::recover`, crates/node/src/shard/sessions/lingering.rs), and `delete` has removed the entry.

**Fix.** `delete` ends the job's actors at once. The shard's tables name the deleted job until it has none left, so a new primary finishes that.

**Test.** `tests/bugs/jobs/deleted_job_keeps_its_cores.py`.
