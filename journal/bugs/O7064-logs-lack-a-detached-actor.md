# O7064: logs lack a detached actor

**Found by** a tester of 0.3.0. What a job's detached actor prints is in no kept output, nor is what its tasks print. Takes: no fault. Seen: the script calls a learner with `lifetime="detached"`, which prints a line and has a task print another. `upwell logs` has neither, though the script was still running. `--actor Learner` says that no such actor "has printed anything". Right: both lines are kept, as they are without `detached` (the control).

**Cause, from reading.** A worker's prints are kept only if it has its job's mark (_worker/run/output.py:75, `Mark.notes`). That mark is also how `upwell stop` finds processes to end, so a detached actor is given none.

**Fix.** None yet. The tester proposed: keep the prints of any worker whose step's driver is a job, whatever its mark.

**Test.** `tests/bugs/jobs/logs_lack_a_detached_actor.py`.
