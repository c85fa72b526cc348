# O7609: detached actors call keeps the allocation

**Found by** a tester. HANG, with no fault. The script of `upwell slurm --resume` leaves a detached actor in an endless call, as a monitor or a server is. The job has ended with 0, and the launcher stays until the allocation's limit. Right: it exits within the time that busy actors get. In the control the actor is not detached.

**Cause.** [O7058](O7058-slurm-resume-drops-a-jobs-last-tasks.md)'s fix waited for all of the job's own tasks, and that listing has its calls to a detached actor too.

**Fix.** Calls are waited for only as long as busy actors are: two minutes after the last script's end.

**Test.** `tests/bugs/jobs/detached_actors_call_keeps_the_allocation.py`.
