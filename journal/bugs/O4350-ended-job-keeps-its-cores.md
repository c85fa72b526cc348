# O4350: a job whose script had ended kept its cores for good

**How it showed.** A trainer's simulators were blocked on a full buffer when its script ended. The next job never started, and nothing said why.

**Cause.** A program's actors ended only once none of its work was left, and those calls never return.

**Fix.** The shard that [lists the job](../jobs.md) has its actors ended `--linger-s` after the script's result, and names those that were busy.

**Limits.** Its tasks run on, as P1 has it. So do the actors of a driver that was not submitted, which may have started a run in order to leave it.

**Test.** `jobs/finished_job_keeps_its_cores.py`, and `tests/test_projects.py` through a death and a restart.
