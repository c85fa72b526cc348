# O7078: one busy controller misses the requeue

**Found by** a tester of 0.3.0. `upwell slurm --resume` is 45 s from its time limit. Slurm's controller is busy, and one `squeue` fails with "Socket timed out". It takes one ordinary fault. The data is safe. Seen: it does not ask again before the limit. Right: it does. In the control no question fails. Small scripts stand in for Slurm's commands.

**Cause, from reading.** `_commands/slurm/allocation.py:69` takes no answer for no limit, and `parking.py:267` then waits 300 s. So it does after a `scontrol requeue` that has failed.

**Fix.** None yet. The tester proposed: keep the last known limit, and try again every few seconds.

**Test.** `tests/bugs/deployment/one_busy_controller_misses_the_requeue.py`.
