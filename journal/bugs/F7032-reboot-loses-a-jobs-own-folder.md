# F7032: reboot loses a jobs own folder

**Found by** a tester of 0.3.0. LOST files and an ERROR that ends a job, after one ordinary fault. A job with `--working-dir` makes `runs/` by a relative path, as Hydra and TensorBoard do by default. The machine restarts: `down`, then /tmp is emptied as Ubuntu does at boot, then `up`. Seen: the job's copy is unpacked again without `runs/`, and its next write raises `FileNotFoundError`. So it is for a script and for an actor. Right: it goes on with all its lines. It does if the work moves to another machine, if /tmp is a new tmpfs, or if the folder is /tmp/runs. The control leaves /tmp as it is.

**Cause.** _worker/replay/owned.py and _worker/checkpoint/own_files.py look for an emptied folder only if the thing lies directly in a temporary one. What lies in the job's copy is taken for removed on purpose.

**Fix.** A checkpoint carries the work's files in a job's working copy, on one machine too. One that is missing is put back if the copy is younger than it.

**Cost.** What a job writes by relative paths now takes room in its checkpoints on a cluster of one host, as it did on any other.

**Test.** `tests/bugs/disks/reboot_loses_a_jobs_own_folder.py`.
