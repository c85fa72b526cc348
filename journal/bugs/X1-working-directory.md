# X1: files in the working directory were run as code

Another user's `/tmp/upwell.py` ran as whoever typed a command in `/tmp`, and a worker imported from its driver's directory even
if the driver did not. Every helper process was started by `python -m`, which puts that directory first on the path.

Now each is started by the path of `_launch.py`, which drops the first entry. A worker has its driver's path and the
installation's, and no more. A private node names its own socket, so the name is on no command line before it is bound, and
`upwell replay` passes over a stranger who connects first.
A worker also leaves out a folder of its driver's path that a stranger has made on its own machine, in a place such as `/tmp`.

Tests: `tests/test_security.py`, and `tests/bugs/security/commands_import_from_cwd.py` and `workers_import_from_cwd.py`.

Cost: a module that lies only in the directory where a node was started is no longer found. Speed was not measured.
