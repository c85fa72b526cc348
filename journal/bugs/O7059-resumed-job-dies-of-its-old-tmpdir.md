# O7059: resumed job dies of its old tmpdir

**Found by** a tester of 0.3.0. The site gives each Slurm job its own `TMPDIR`, such as /local/JOB_ID, and removes it afterwards. A run of `upwell slurm --resume` goes on in a second job. Its actor writes a `NamedTemporaryFile` in each step, as one that builds a model for MuJoCo may. It takes one ordinary fault, the end of an allocation. Seen: `FileNotFoundError` for a file in the first job's folder. The script fails, and so the command removes all of the run's data. Right: "done 20". The control keeps the old folder. Slurm's variables stand in for srun.

**Cause, from reading.** A snapshot brings back `tempfile.tempdir` and `os.environ`, and nothing looks at them after a restore (`tempfile` is patched in `_worker/effects/files/opening.py:456`). By reading, an actor that moves between two lent jobs would meet the same.

**Fix.** None yet. The tester proposed: after a restore, if that folder is not there, take the node's own `TMPDIR`, or make the old one.

**Test.** `tests/bugs/deployment/resumed_job_dies_of_its_old_tmpdir.py`.
