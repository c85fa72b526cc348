# O7056: slurm end ends a script with a handler

**Found by** a tester of 0.3.0. LOST run, and a WRONG status. One ordinary fault: the end of an allocation, under a real Slurm. A script has the usual handler for preemption, which slurm.md asks for: at SIGTERM it exits. It runs under `upwell slurm --resume`, and the allocation is cancelled. The command says "the job is parked. The same command goes on with it", and exits with 75. The same command then runs no further step, deletes the nodes' folders, and exits with 0, so a run that was a few steps in passes for complete. It should go on to its end. With `--control` the script has no handler, and does.

**Cause.** Slurm's SIGTERM reaches the script's worker, and so its handler, while the nodes live on for up to 0.5 s (python/upwell/_commands/slurm/parking.py, `_follow`). They save the exit as the job's end. `Script.note_own_signal` (_commands/script.py) spares only a script that raises the signal again.

**Fix.** That of [S7004](S7004-shutdown-of-a-machine-counts-as-a-crash.md). [A machine that shuts down is a lost machine](../shutdowns.md). So is one whose allocation ends.

**Test.** `tests/bugs/deployment/slurm_end_ends_a_script_with_a_handler.py`.
