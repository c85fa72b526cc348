# F125: a replay did not make its files again in a temporary folder that a reboot had emptied

**How it showed.** A cluster was stopped, its temporary folder was emptied, and it was started again. An actor that appended to a file there answered 1 and not 6. One that had filled a folder raised for good.

**Found by** a tester of the operator's tools.

**Cause.** A change counted as lost only on another file system or another machine.

**Fix.** It also does if the machine has booted since, nothing in the temporary folder is older than that, and the file or its topmost folder there has gone (`_worker/inputs/disks.py`).

**Test.** `tests/bugs/files/reboot_empties_temporary_folder.py`, which changes the boot's ID. No real reboot has been tried.

**Cost.** None with no reboot.

**Still open.** A folder that is emptied with no reboot is not noticed (`restart_empties_temporary_folder.py`), since that looks like another task taking the file, which must not then come back.
Nor is one on a disk of its own, one in which the sweep has spared something, or a second actor's files under the same topmost folder. And what was made before the actor's checkpoint is in no replay. Nothing has been tried for those.
