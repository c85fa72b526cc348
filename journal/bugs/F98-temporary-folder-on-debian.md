# F98: on Debian's Python a replay raised as it left a `TemporaryDirectory`

**How it showed.** With Debian 12's own Python 3.11, a task that had used one raised `OSError: Cannot call rmtree on a symbolic link` after its worker's death.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Debian's `tempfile` takes `shutil.rmtree` under another name as it is imported, which is before that is replaced. So the removal was not one change. The real function compared
the folder's recorded inode with that of the one which the replay had made again.

**Fix.** That name is given the stand-in too.

**Test.** `tests/bugs/disks/temporary_folder_on_debian.py`, and the same by hand on Debian's Python.
