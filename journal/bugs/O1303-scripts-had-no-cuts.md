# O1303: a submitted script repeated its side effects, or contradicted them

**Found by** the check of clients' records.

**How it showed.** After one death, a script's result differed from its file and its calls, a finished command ran again, and its children appended twice.

**Cause.** A script took no cut ahead of a change, and kept every other in reserve. That hid two faults. No cut of a script's could be restored, since it counted on the file of the script's output. And a restored process took a pipe that had come with its snapshot for one of its node's, so its later snapshots lacked that.

**Fix.** A script takes the same path as a task. A cut holds all that it has printed: the spooler rests, and the pipes are carried.

**Tests.** The five `scripts_*.py` in `tests/bugs`, and `tests/interception/test_matrix.py`.

**Cost.** A script's native writes and its children's changes each wait for a cut, as a task's do. That was not measured.
