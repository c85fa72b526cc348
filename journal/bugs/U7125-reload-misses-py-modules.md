# U7125: reload misses py modules

**Found by** a tester of 0.3.0. WRONG, with no fault. A script sends its package by `init(runtime_env={"py_modules": [lab]})`. The job pauses, and its user edits the reward in that package. `resume --reload` names that file and says that the job goes on with its edits. Seen: the script has the new reward. Every actor and task has the old one, new actors too, and nothing says so. Right: all have the new one. The control sends a `working_dir`.

**Cause, from reading.** _worker/steps/mending.py:281 finds a file in a worker's copy by its path inside the folder that was sent. The copy of a package has the package's own name ahead of that path.

**Fix.** None yet. The tester proposed: map the folders of `py_modules` from their parents.

**Test.** `tests/bugs/mending/reload_misses_py_modules.py`.
