# C2459: tasks did not follow their driver's `chdir`

**Found by** the tester of the clients.

**How it showed.** A script changed to each experiment's folder, and every task read the first one's files.

**Cause.** A program's directory was fixed at `init`, and a worker enters it once.

**Fix.** A task or a new actor carries the directory that its script was in at the submission (`_core/directories.py`), and each directory has workers of its own. A `working_dir` still goes first. Submitted scripts of earlier releases go on as they did.

At first the new workers could not import what a notebook had imported from the former directory, by a relative entry of its search path. The path is now looked at again, and ends with where such entries led at first.

A warm worker also kept a folder that the script had renamed and made anew, as the tester of the fix found (`environments/remade_directory_stays_the_old_one.py`). It now enters a later directory again before each task.

**Tests.** `environments/task_reads_the_folder_before_chdir.py`, and `tests/test_callers_code.py`.

**Cost.** A driver calls `getcwd` for each task. In a new directory it starts new workers, and stores each function again. Ray's tasks stay in the first directory.

## Undone

A script that changes to its output folder after `init`, and whose tasks open their data by a relative path, is right in Ray and in 0.2.0. The fix made it read other files, or none. Nothing tells it from the script above, so tasks stay in the directory of `init`, and the manual says so. A submission no longer calls `getcwd`.
