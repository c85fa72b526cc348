# U7126: reload misses a folder on sys path

**Found by** a tester of 0.3.0. WRONG, with no fault. A script begins with `sys.path.insert(0, "src")`, and is submitted without `--working-dir`. The job pauses, and its user edits the script and a module in that folder. Seen: only the script's edit is sent, and the job goes on with the old module. If that module is all that was edited, the command says that "none of the job's code has been edited", and the job cannot be mended. So it is for scripts/train.py with `sys.path.append("..")`. Right: the module's edit is sent, as it is with `--working-dir`. The control submits with `--working-dir`.

**Cause.** The submitter had not foreseen the module, and `resume` compared only what that had sent.

**Fix.** It also compares the late modules, which the job's processes have offered to its shard, and all files of `py_modules`. A module of over 1 MB that nobody foresaw is not kept, and so is not compared.

**Test.** `tests/bugs/mending/reload_misses_a_folder_on_sys_path.py`.
