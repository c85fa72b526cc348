# F7053: log that another moved is not found

**Found by** a tester of 0.3.0. ERROR in place of a result, or lines in the wrong file. One ordinary fault: a killed worker. An actor keeps a log open in its run's folder. The driver renames that folder, as when a run is given its name. The actor's worker is killed. Each later write raises `FileNotFoundError`. Right: the lines go to the log, as with no fault. If only the file is renamed, the later lines silently go to a new file at the old name. A task fails alike. The control kills nothing.

**Cause, from reading.** A `Handle` follows only the moves that its own work makes (`handles.note_move`), and a replay opens the path again. `log_follows_a_link_that_has_moved_on` and `open_reader_goes_on_in_a_newer_file` have that cause too.

**Fix.** None yet. The tester proposed: log the file's handle (`name_to_handle_at`), or look for its inode near the old path. Warn if it is not found.

**Test.** `tests/bugs/appends/log_that_another_moved_is_not_found.py`.
