# G450: an edit to a module reached a running job

**How it showed.** A reward was edited while a job ran, and later a node died. An actor with a GPU went on under the new reward, with nothing said, and a young plain actor died for good.

**Found by** running a lab's workflows on the engine.

**Cause.** Each worker imported the user's modules from the disk.

**Fix.** [A job keeps its code](../a-job-keeps-its-code.md).

**Tests.** `tests/bugs/jobs/edit_reaches_a_running_job.py`, and `tests/recovery/test_sources.py`.
