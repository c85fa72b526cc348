# F7053: log that another moved is not found

**Found by** a tester of 0.3.0. ERROR in place of a result, or lines in the wrong file. One ordinary fault: a killed worker. An actor keeps a log open in its run's folder. The driver renames that folder, as when a run is given its name. The actor's worker is killed. Each later write raises `FileNotFoundError`. Right: the lines go to the log, as with no fault. If only the file is renamed, the later lines silently go to a new file at the old name. A task fails alike. The control kills nothing.

**Cause.** A `Handle` follows only the moves that its own work makes (`handles.note_move`), and a replay opens the path again. `log_follows_a_link_that_has_moved_on` and `open_reader_goes_on_in_a_newer_file` have that cause too.

**Fix.** It is opened again [by its identity](../open-files-by-identity.md), and is sought up to two folders above its path.

**Left.** One that was moved further is not found. It is begun again if its name is free, and otherwise a warning says that its writes are dropped.

**Test.** `tests/bugs/appends/log_that_another_moved_is_not_found.py`.
