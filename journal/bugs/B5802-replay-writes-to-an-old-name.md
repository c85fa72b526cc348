# B5802: a replay writes to the old name of an open file

**Fixed.** It is older than the native appends: `2819dc96` has it too.

**How it shows.** A task opens a file, renames it, goes on writing through the same descriptor, and loses its worker. The renamed file then lacks all that was written after the death. A new file under the old name has that, and nothing warns.
It showed with `open(path, "w")`, and with a bare descriptor that appends, also after a `link` and an `unlink`. An `fstat` in the replay may give the wrong file's size. `open(path, "a")` was right. To close the file before renaming it, as is usual, avoids it. Actors were not tried.

**Found by** comparing odd uses of a descriptor with plain Python, through kills.

**Cause.** The replay found no file under the old name, and made one there. The rename was then skipped, and `handles.note_move` changed the handle's path but not its file.

**Fix.** `Handle.follow_move` gives the handle the file at the target, if that has the inode and the birth of its first opening, and removes the file that the replay had made. A handle also knows the names that `link` gave its file, and goes on under one when it loses its own.
Only what lies beyond the first file's end is copied from the replay's. That may have holes where writes were left out, so a whole copy could put zeros over good data.

A second death between the making of that file and its removal left it under the old name. It now has the handle's token as an attribute, so the next replay removes it. Actors were right. **Lost disks were not tried.**

**Tests.** In `tests/bugs`: `actor_and_task_die_twice_beside_a_renamed_file.py`, `replay_writes_to_the_old_name_of_an_open_file.py`, `replay_appends_to_the_old_name_of_a_renamed_file.py` and `replay_appends_to_a_file_that_was_linked_and_renamed.py`.
