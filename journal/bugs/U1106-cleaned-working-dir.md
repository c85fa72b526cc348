# U1106: a cleaned `/tmp` left tasks with an empty `working_dir`

**How it showed.** Tasks counted 0 rows of 100. In warm workers they raised `FileNotFoundError`.

**Found by** the tester of the operator's tools.

**Cause.** A folder that existed was taken to be whole, and was never looked at again.

**Fix.** A list of its files lies beside it. It is checked before each step, and what is missing is unpacked again. Once the program may have removed files itself, only the loss of the list or the folder counts.

**Test.** `environments/cleaned_tmp_empties_working_dir.py`, `environments/cleared_tmp_loses_working_dir.py`. `tests/test_callers_code.py`.

**Cost.** With a `runtime_env` that has files: three system calls a step, at most a hundredth of the time for looking through them, and an audit hook. Not measured.

**It brought a bug,** which review of the fix found. SQLite removed a shipped WAL, unseen by the audit hook, and the old one was put back over newer rows. A folder in which any file has changed now counts as edited too (`sqlite/working_dir_gets_its_old_wal_back.py`). A file that native code removes from an otherwise untouched folder still comes back: see [G1612](G1612-working-dir-forgets-changes.md).
