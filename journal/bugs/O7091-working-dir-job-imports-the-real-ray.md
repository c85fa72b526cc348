# O7091: working dir job imports the real ray

**Found by** a tester of 0.3.0. Broken A broken promise, with no fault. The lab's Ray is in a folder on `PYTHONPATH`, as with Lmod, Spack, Nix or `pip install --target`. A job is submitted with `--working-dir`. Seen: the script imports the installed Ray, with no warning. With Ray 2.61, a Tune script went on to start Ray's own node on that one machine (seen once), so nothing of it would be recovered. `upwell run`, and `submit` without that flag, are right. Here a stub stands for Ray. Right: `import ray` finds Upwell. The control submits without `--working-dir`.

**Cause, from reading.** _worker/run/surroundings.py:140 lists the folders of `PYTHONPATH` before Upwell's own is added, and line 55 puts those first. From reading, the same follows from `--env PYTHONPATH=...`, and for tasks with a `working_dir`.

**Fix.** None yet. The tester proposed: keep `ray_libraries.FOLDER` ahead of them.

**Test.** `tests/bugs/jobs/working_dir_job_imports_the_real_ray.py`.
