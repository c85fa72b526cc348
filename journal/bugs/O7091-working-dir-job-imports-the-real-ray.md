# O7091: working dir job imports the real ray

**Found by** a tester of 0.3.0. Broken A broken promise, with no fault. The lab's Ray is in a folder on `PYTHONPATH`, as with Lmod, Spack, Nix or `pip install --target`. A job is submitted with `--working-dir`. Seen: the script imports the installed Ray, with no warning. With Ray 2.61, a Tune script went on to start Ray's own node on that one machine (seen once), so nothing of it would be recovered. `upwell run`, and `submit` without that flag, are right. Here a stub stands for Ray. Right: `import ray` finds Upwell. The control submits without `--working-dir`.

**Cause.** The folders of `PYTHONPATH` were put ahead of the one in which `import ray` finds Upwell.

**Fix.** That one now follows only the job's own folders, if the driver had it.

**Test.** `tests/bugs/jobs/working_dir_job_imports_the_real_ray.py`.
