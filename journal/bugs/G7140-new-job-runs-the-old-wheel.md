# G7140: new job runs the old wheel

**Found by** a tester of 0.3.0. A lab mends its simulator, builds the wheel again under the same version in its folder of wheels, and submits a new job. No fault. Seen: the first build's value. Right: the second's, which pip installs, and so does Upwell if the wheel is named by its path. The control removes uv's downloads between the jobs. So a machine that had no part in the first job would run the other build.

**Cause, from reading.** Uv keeps a wheel from `--find-links` by its file name. `_installer/drafts.py:107` allows for that only with a project's folder.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. For the key `uv`, it is given `--refresh`. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/new_job_runs_the_old_wheel.py`.
