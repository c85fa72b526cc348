# O7057: slurm end counts as a crash

**Found by** a tester of 0.3.0. LOST state. One ordinary fault: the end of an allocation, under a real Slurm. A job under `upwell slurm --resume` has actors with `max_restarts=0` (Ray's default, spelt out), each with a child process, as a vector environment has. The allocation is cancelled. In the next one the actors are dead ("the worker running step died 1 time(s)"), the job fails, and the launcher deletes all of its data. With `--control` all of the step's processes are killed outright, as by a machine's failure, and the job goes on to its end.

**Cause.** At Slurm's SIGTERM a worker with children kills itself, "as it would with its machine" (crates/recorder/src/preemption.rs). Its node outlives it by up to 0.5 s, and saves that as a crash of the work. The job's output also blames the kernel's lack of memory. With default options it costs a retry. A task, a script and a call, each with a child and no savepoint in between, failed after four or five such ends (one run each). A task that computed for 15 s in each allocation survived five.

**Fix.** That of [S7004](S7004-shutdown-of-a-machine-counts-as-a-crash.md). [A machine that shuts down is a lost machine](../shutdowns.md). So is one whose allocation ends.

**Test.** `tests/bugs/deployment/slurm_end_counts_as_a_crash.py`.
