# B5802: a replay writes to the old name of an open file

**Open.** It is older than the native appends: `2819dc96` has it too.

**How it shows.** A task opens a file, renames it, goes on writing through the same descriptor, and loses its worker. The renamed file then lacks all that was written after the death. A new file under the old name has that, and nothing warns.
It showed with `open(path, "w")`, and with a bare descriptor that appends, also after a `link` and an `unlink`. An `fstat` in the replay may give the wrong file's size. `open(path, "a")` was right. To close the file before renaming it, as is usual, avoids it. Actors were not tried.

**Found by** comparing odd uses of a descriptor with plain Python, through kills.

**Likely cause,** by reading. The replay's opening finds no file under its name, and one is made there. The logged rename is then skipped, and `handles.note_move` changes the handle's path but not its file.

**A fix** would have a logged move give each such handle the file that is at the target, if that has the inode of its first opening, and remove the one that the replay had made.

**Tests.** `files/replay_writes_to_the_old_name_of_an_open_file.py` is expected to fail.
