# O7093: deleted jobs actor never ends

**Found by** a tester of 0.3.0. A job ends with a busy actor, and is deleted at once. The node that listed it dies within `--linger-s`. The actor runs for good. Takes: one ordinary fault, or a restart of the cluster. Seen: `upwell wait train && upwell delete train`, and a death. 45 s later the simulator still loops and holds its CPUs. Right: it is ended after 10 s, as with no death (the control), or with no `delete`.

**Cause.** When a job's actors are due is only in the primary's memory. A new primary works that out from the listed jobs (node/src/shard/sessions/lingering.rs, `recover`), and a deleted job is not among them.

**Fix.** `delete` ends the job's actors at once. The shard's tables name the deleted job until it has none left, so a new primary finishes that.

**Test.** `tests/bugs/jobs/deleted_jobs_actor_never_ends.py`.
