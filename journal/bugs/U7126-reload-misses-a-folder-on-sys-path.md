# U7126: reload misses a folder on sys path

**Found by** a tester of 0.3.0. WRONG, with no fault. A script begins with `sys.path.insert(0, "src")`, and is submitted without `--working-dir`. The job pauses, and its user edits the script and a module in that folder. Seen: only the script's edit is sent, and the job goes on with the old module. If that module is all that was edited, the command says that "none of the job's code has been edited", and the job cannot be mended. So it is for scripts/train.py with `sys.path.append("..")`. Right: the module's edit is sent, as it is with `--working-dir`. The control submits with `--working-dir`.

**Cause, from reading.** _commands/resuming.py:169 knows only the sources of the plan, which was made before the script ran. Those kept at run time are left out.

**Fix.** None yet. The tester proposed: compare all of the driver's kept sources.

**Test.** `tests/bugs/mending/reload_misses_a_folder_on_sys_path.py`.
