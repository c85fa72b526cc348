# O7064: logs lack a detached actor

**Found by** a tester of 0.3.0. What a job's detached actor prints is in no kept output, nor is what its tasks print. Takes: no fault. Seen: the script calls a learner with `lifetime="detached"`, which prints a line and has a task print another. `upwell logs` has neither, though the script was still running. `--actor Learner` says that no such actor "has printed anything". Right: both lines are kept, as they are without `detached` (the control).

**Cause.** Prints were kept only from workers with the job's mark, by which `upwell stop` also finds what to end.

**Fix.** What a job detaches says so in its program, and its prints are kept without a mark. What an actor prints for another program's call now goes to its own job too.

**Test.** `tests/bugs/jobs/logs_lack_a_detached_actor.py`.
