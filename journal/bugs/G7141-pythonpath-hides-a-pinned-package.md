# G7141: pythonpath hides a pinned package

**Found by** a tester of 0.3.0. The nodes were started after `module load`, which puts a site's packages on `PYTHONPATH`. A job pins a newer version of one of them. No fault. Seen: 1.0, though 2.0 was pinned and installed. So it is if only the submitter's shell has that `PYTHONPATH`. Right: 2.0, or a warning. The control has no `PYTHONPATH`.

**Cause, from reading.** The environment is an ordinary virtual one (`_worker/startup/interpreters.py:193`), which Python searches after `PYTHONPATH`, and `run/surroundings.py:110` puts the driver's path ahead of it.

**Fix.** The environment's Python moves the node's `PYTHONPATH` behind its packages as it starts, so commands have that order too. A worker does the same with its callers' folders of installed packages. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/pythonpath_hides_a_pinned_package.py`.
