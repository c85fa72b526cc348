# G1612: a `working_dir` forgot what tasks had changed in it

**Found by** review of the fix for [G1105](G1105-tasks-run-other-code.md), which brought it.

**How it showed.** After a reload, tasks no longer found a file that they had written. A file that native code had removed came back. Any command turned off the repair of a folder that had lost some files. And a submitted script's reload did not reach tasks that had a `working_dir`.

**Cause.** A reload made a new archive, which was unpacked into a new folder. The fix for [U1106](U1106-cleaned-working-dir.md) had one mark for "the program may have removed something", which native code never set and nothing cleared.

**Fix.** All revisions of an archive share a folder, which has the latest modules. A worker and its `multiprocessing` children import those of their own revision, from a file beside it (`_worker/startup/revisions.py`). A script's reload makes a revision as a driver's does.

A worker raises a flag before a removal, a command or a native change to any folder. After its step it notes what is missing as the program's doing, and lowers the flag (`inventory.py`).

**Tests.** `tests/bugs/environments/reload_empties_working_dir_of_outputs.py`, `tests/test_callers_code.py`.

**Cost.** With a `runtime_env` that has files: two more system calls a step, and a look through the folder after a step that has raised its flag. Not measured. A command that older work starts finds the latest modules, as it does with no `working_dir`.

**Limits.** While a flag is up, what a cleaner takes counts as the program's doing, unless it takes the list too. Native removals are seen only on x86-64.

**Rejected.** Filling each new folder from the last would miss what older actors go on to write.
