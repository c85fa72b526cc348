# O7089: linked script misses its modules

**Found by** a tester of 0.3.0. A script is submitted by a symbolic link, and imports a module that lies beside the real file. No fault. Seen: `ModuleNotFoundError`. The control submits the real path.

**Cause.** The link's own folder was put on the path.

**Fix.** That of the file which it leads to is, in a `working_dir` too.

**Test.** `tests/bugs/jobs/linked_script_misses_its_modules.py`.
