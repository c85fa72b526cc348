# F7021: log in a renamed folder goes nowhere

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor's constructor makes its run's folder under a draft name, opens its log there, and renames the folder. Its worker is killed before its first snapshot. No line that it writes from then on reaches the log, though each call succeeds. Right: all lines. It is so on any disk, for a task too, and with "w" or "a". A `NamedTemporaryFile` that is renamed while open fails alike, and so does a file that is linked to its name and then unlinked. The control kills nothing.

**Cause.** A replay makes the draft again as scratch (`disks.note_creation`), so the handle gets a real file there, and is `is_lost`. The logged rename then removes the scratch (`_make_if_lost`, _worker/effects/files/changes.py), and `Handle.follow_move` returns at once for a lost handle. So it goes on writing to a file with no name. B5802 mended this only for a plain file's renaming.

**Fix.** As a replay comes to the logged move of its scratch, a handle there gives that up, and finds its real file [by its identity](../open-files-by-identity.md).

**Test.** `tests/bugs/appends/log_in_a_renamed_folder_goes_nowhere.py`.
