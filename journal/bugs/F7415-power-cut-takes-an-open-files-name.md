# F7415: power cut takes an open files name

**Found by** a tester. ERROR, from one power cut. A task opens a temporary file on its machine's disk, makes a call, and only then writes to it, and puts it in place by `os.replace`. The power fails after the call, and the machine comes back. The file's name had not been synced, so the replay takes the file for one that another has removed. Its writes are dropped, and the move raises `FileNotFoundError`. Right: the file, as before d63739e2. The control has no fault.

**Cause.** 

**Fix.** A new temporary file is synced ahead of its entry.

**Test.** `tests/bugs/disks/power_cut_takes_an_open_files_name.py`.
