# O7089: linked script misses its modules

**Found by** a tester of 0.3.0. A script is submitted by a symbolic link, and imports a module that lies beside the real file. No fault. Seen: `ModuleNotFoundError`. The control submits the real path.

**Cause, from reading.** `_commands/projects.py:51` and `script.py:484` put the link's folder on the path.

**Fix.** None yet. The tester proposed: use the folder of `os.path.realpath`.

**Test.** `tests/bugs/jobs/linked_script_misses_its_modules.py`.
