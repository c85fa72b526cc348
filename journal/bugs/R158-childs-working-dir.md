# R158: a replay made other calls if its child's `working_dir` had changed

**How it showed.** A log grew in that folder, and a node died. The actor that had submitted the child died in its replay, and a task ran its finished children again.

**Found by** programs written to test the Python API.

**Cause.** The folder's digest was part of what tells one call from another, and the folder is not recorded.

**Fix.** It no longer is, for `py_modules` either. A call that is in the log keeps the files that it had, and a new one has them as they are now. For a folder that is gone, see [R271](R271-childs-working-dir-is-gone.md).

**Test.** `tests/bugs/environments/childs_working_dir_has_changed.py`.

**Cost.** A replay is not reported if it differs only in which folder it gives a child.
