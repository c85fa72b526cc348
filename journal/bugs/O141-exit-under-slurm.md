# O141: under Slurm, `sys.exit()` did not end an actor

**How it showed.** The method was run four times and raised `CallCrashedError`, and the actor lived on.

**Found by** programs written to test the operator's tools.

**Cause.** An exit counts as a crash if the actor has a handler for SIGTERM, since its machine may be going down. Under Slurm every worker has one of the engine's.

**Fix.** That one does not count.

**Test.** `deployment/slurm_actor_survives_its_exit.py`.

**Cost.** None.
