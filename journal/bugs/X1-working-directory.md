# X1: files in the working directory were run as code

Another user's `/tmp/upwell.py` ran as whoever typed a command in `/tmp`, and a worker imported from its driver's directory even
if the driver did not. Every helper process was started by `python -m`, which puts that directory first on the path.

**Found by** the audit of `d39d859`.

Now each is started by the path of `_launch.py`, which drops the first entry. A worker has its driver's path and the
installation's, and no more. A private node names its own socket, so the name is on no command line before it is bound, and
`upwell replay` passes over a stranger who connects first.
A worker also leaves out a folder of its driver's path that a stranger has made on its own machine, in a place such as `/tmp`.
Nor does it enter such a folder in place of its driver's working directory.

A template for a program's `env_vars` brought the hole back: an empty or relative entry of their `PYTHONPATH` or
`LD_LIBRARY_PATH` led to the node's directory. It is now started in `/`.

Tests: `tests/test_security.py`, and `commands_import_from_cwd.py`, `workers_import_from_cwd.py`,
`worker_enters_strangers_directory.py` and `relative_pythonpath_imports_from_cwd.py` in `tests/bugs/security`.

Cost: a module that lies only in the directory where a node was started is no longer found. Speed was not measured.
