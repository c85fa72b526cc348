# O7092: deleted job keeps its cores

**Found by** a tester of 0.3.0. A broken A broken promise, which leaves cores taken for good. One ordinary fault. A job with `--linger-s 30` ends, and leaves a busy actor. It is deleted, so that its name can be used again, and the node that had listed it dies before the 30 s are over. The actor is never ended. It should be, 30 s after the script. With `--control` the job is not deleted, the same node dies, and the actor is ended.

**Cause, from reading.** The deadline is only in the primary's memory. A new primary makes it anew from the listed jobs (`Lingering::recover`, crates/node/src/shard/sessions/lingering.rs:20), and `delete` has removed the entry.

**Fix.** None yet. The tester proposed: have `delete` end the actors that linger, or keep the entry until they have gone.

**Test.** `tests/bugs/jobs/deleted_job_keeps_its_cores.py`.
