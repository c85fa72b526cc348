# O7610: background child garbles a replayed log

**Found by** a tester. TWICE, in the kept output. One ordinary fault: a node dies. A submitted script prints while a child of its own prints one line. After the recovery `upwell logs` has a torn line and repeats of the script's. Right: each line once. The control kills nothing.

**Cause.** [O7063](O7063-job-loses-its-output-after-a-command.md)'s fix wrote the command's stretch over bytes that had been sent already, so the rest began in the middle of a line.

**Fix.** Nothing is written over. The replay adds those lines of the stretch that the script has not written again itself.

**Test.** `tests/bugs/jobs/background_child_garbles_a_replayed_log.py`.
