# O2750: `upwell stop` took minutes for a long queue

**Found by** CI, in which `jobs/stop_misses_long_queue.py` ran past its 120 s. The command had stopped only a part of 20,000 tasks by then.

**Cause.** Each cancel asked whether its task was a call, and then waited for a save of its own. So it took as long as 20,000 syncs in a row.

**Fix.** A round's cancels and kills are one batch, and the command already knows each one's kind. It took 16 s at a load of 80, where it had not ended in 120 s.

**Test.** That program.

**Cost.** None.
