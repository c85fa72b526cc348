# F7026: renamed working folder is lost in a replay

**Found by** a tester of 0.3.0. LOST actor, or an ERROR in place of a result. One ordinary fault: a machine dies. An actor makes a folder on its machine's disk, goes into it, and later renames it, as when a run is given its name. It writes by relative paths. On the next machine its replay raises `FileNotFoundError`, so it dies for good. Right: it goes on, with all its lines. A task fails alike. On a disk that is still there all is right. The control kills nothing.

**Cause.** The replay calls `_follow_move` ahead of `_make_if_lost`. That makes an empty folder under the new name, and goes into it. The rename is then made again, which replaces that folder, so the process is left in one that has been removed.

**Fix.** The replay enters the folder after the move has been made again.

**Test.** `tests/bugs/files/renamed_working_folder_is_lost_in_a_replay.py`.
