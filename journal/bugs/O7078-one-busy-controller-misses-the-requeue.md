# O7078: one busy controller misses the requeue

**Found by** a tester of 0.3.0. `upwell slurm --resume` is 45 s from its time limit. Slurm's controller is busy, and one `squeue` fails with "Socket timed out". It takes one ordinary fault. The data is safe. Seen: it does not ask again before the limit. Right: it does. In the control no question fails. Small scripts stand in for Slurm's commands.

**Cause.** No answer was taken for no limit, and a failed request was not repeated for five minutes.

**Fix.** The last known limit is kept, and questions and requests are repeated every 3 s, in a thread of their own.

**Test.** `tests/bugs/deployment/one_busy_controller_misses_the_requeue.py`. `tests/test_parking.py` has the same for USR1.
