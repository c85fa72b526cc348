# O7060: old tmpdirs files are not put back

**Found by** a tester of 0.3.0. As `resumed_job_dies_of_its_old_tmpdir`, but the script keeps a table in a `TemporaryDirectory`, and is replayed. The second job has the same machine and another `TMPDIR`. It takes one ordinary fault, the end of an allocation. Seen: `FileNotFoundError` for the table. The job has failed, and its data is removed. A `NamedTemporaryFile` that was open fails as it is closed. Right: "done 1 2 3". In the control both jobs have one `TMPDIR`, which is emptied between them.

**Cause.** A replay asked whether the file's folder was a temporary one for this process, and not for the one that had made the file.

**Fix.** The log already says so, by having the file's time of birth. The folder is made again too. What is left: if the site forbids making the old folder, a file cannot be put back under its old name.

**Test.** `tests/bugs/deployment/old_tmpdirs_files_are_not_put_back.py`.
