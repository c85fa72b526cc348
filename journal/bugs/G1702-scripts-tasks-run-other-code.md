# G1702: a submitted script's tasks ran other code than it did

**Found by** the tester of the clients.

**How it showed.** The script loaded a namesake by its path, put another ahead on `sys.path`, or took a folder off it.

**Cause.** The fix for [G1105](G1105-tasks-run-other-code.md) gave only a driver an outline of what each name stands for.

**Fix.** A script has one too, and sends what it finds as one more layer (`_core/sources/scripts.py`). In a worker the outline counts kept files, which its machine may lack. A replay may number its editions otherwise, so the IDs of a script's classes leave the edition out.

**Test.** `tests/bugs/jobs/submitted_scripts_tasks_run_other_code.py`.

**Cost.** A script's submissions make the comparison that a driver's do. Not measured.

**It spread a bug** that drivers had, as the tester of the fix found. The script's module was preferred even to one in a folder that the task had put first. It now gives way to that (`task_cannot_import_from_its_own_path.py`).
