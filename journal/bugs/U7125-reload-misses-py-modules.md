# U7125: reload misses py modules

**Found by** a tester of 0.3.0. WRONG, with no fault. A script sends its package by `init(runtime_env={"py_modules": [lab]})`. The job pauses, and its user edits the reward in that package. `resume --reload` names that file and says that the job goes on with its edits. Seen: the script has the new reward. Every actor and task has the old one, new actors too, and nothing says so. Right: all have the new one. The control sends a `working_dir`.

**Cause.** A file was sought in a worker's copy by its path within the folder that was sent, and a package's copy has its own name ahead of that.

**Fix.** A copy is known by the file's text (`taken_edits.py`).

**Test.** `tests/bugs/mending/reload_misses_py_modules.py`.
