# O7059: resumed job dies of its old tmpdir

**Found by** a tester of 0.3.0. The site gives each Slurm job its own `TMPDIR`, such as /local/JOB_ID, and removes it afterwards. A run of `upwell slurm --resume` goes on in a second job. Its actor writes a `NamedTemporaryFile` in each step, as one that builds a model for MuJoCo may. It takes one ordinary fault, the end of an allocation. Seen: `FileNotFoundError` for a file in the first job's folder. The script fails, and so the command removes all of the run's data. Right: "done 20". The control keeps the old folder. Slurm's variables stand in for srun.

**Cause.** A snapshot brought back `os.environ` and `tempfile.tempdir`, and nothing looked at them after a restore.

**Fix.** The restoring worker hands over its node's scratch variables. A folder that has gone is made again, as a replay already did, since code may have kept its name. If the site does not allow that, the node's own takes its place.

**Test.** `tests/bugs/deployment/resumed_job_dies_of_its_old_tmpdir.py`.
