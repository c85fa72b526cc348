# U1: after a power cut the files of a `runtime_env` were empty

The unpacked folder was renamed into place with no sync, so its name reached the disk before its contents, and any folder of that
name was trusted. Now every file and folder is synced first.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/environments/power_cut_empties_working_dir.py`.

Cost: one sync for each file, once for each program on each machine. It was not measured.
