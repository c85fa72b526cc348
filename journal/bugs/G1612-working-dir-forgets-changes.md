# G1612: a `working_dir` forgets what tasks have changed in it

**Found by** review of the fix for [G1105](G1105-tasks-run-other-code.md), which brought it.

**Cause.** A reload of an edited module makes a new archive, which is unpacked into a new folder. And the fix for [U1106](U1106-cleaned-working-dir.md) cannot tell native code that only removes a file from a cleaner of `/tmp`.

**Still open.** No fix has been tried. Those fixes stay, since tasks ran the wrong code or found no data, and each machine has its own copy of the folder anyway. `tests/bugs/clients/reload_empties_working_dir_of_outputs.py` shows the first.
