# O7612: launcher killed amid a submit finds its name taken

**Found by** a tester. ERROR. One ordinary fault: a node dies. A job submits a trial by `JobSubmissionClient`, and its node dies just as the trial's name has been claimed. The recovered launcher is told that the name is taken, by its own lost attempt, and fails. Right: the trial runs once. It is a race, which a long script widens. The control kills nothing.

**Cause.** A name is claimed before its job is listed. A submitter that dies with its node in between may only be cut off, so its actor kept the name for the retention period.

**Fix.** Whoever has wanted a name for 3 s challenges its holder, whose shard drops a job that has no script yet. A submitter that was only slow then finds itself unlisted, and says so. A refusal that the listing could not foresee now takes 7 s.

**Test.** `tests/bugs/jobs/launcher_killed_amid_a_submit_finds_its_name_taken.py`.
