# F1533: a working folder that a recovery lacks comes back empty

**Found by** the tester of the core. Two more ways of taking one machine's files for another's share this ID.

## The working folder

**Cause.** A replay, a pickle and an image each make the working folder again, since it may be scratch that a later call leaves. None knew whether others had files there.

**Fix.** `chdir` logs up to 32 of their names. A folder that a recovery makes has an attribute. A new listing there that is empty, and would have shown one of those, raises `FileNotFoundError` until another has put a file there (`replay/lost_folders.py`).
At first every listing did. That broke an actor which looks only for its own files there (`moves/moved_actor_cannot_list_its_own_files.py`).

**Tests.** `moves/missing_folder_comes_back_empty.py` and `moves/missing_folder_is_missed_after_a_checkpoint.py`.

## Cloned volumes

**Cause.** A volume was known by its UUID alone, so that it could move between machines. Its clones have that too, and the same inodes.

**Fix.** The first worker to see a volume gives its top folder a random label. One that cannot be labelled is known by its machine, as a root is.

**Test.** `moves/cloned_disk_passes_for_the_same.py`.

## Names that two actors come to later

**Cause.** Only a recovery displaced a file, so trainers that went on to the same step wrote one checkpoint.

**Tried, and undone.** Each actor's file named its class and its first disk, and whichever of two such actors met the other's file displaced that of the one which had moved. That made `moves/twins_go_on_to_the_same_new_name.py` right.
But the tester of the fix showed that it hid a checkpoint from its reader, and gave each actor a lock of its own (`moves/reader_hides_a_recovered_actors_file.py`, `moves/moved_actor_gets_a_lock_of_its_own.py`).
To part them only at an overwrite made all three right, but would still split a status file that they mean to share. Nothing shows which is meant.

## Left

Those names. A listing of the new folder that has the actor's own files, and any by native code or a command (`moves/command_finds_a_lost_folder_empty.py`). An image that is taken of a volume with a label has that label.

**Dangling links** under the lost names were tried, so that any listing would show those and any use would fail by name. The command's program was then right.
But `cp` refuses to write through such a link and `mkdir -p` fails on one, so the user could not put the files back, and other programs would meet them. That was not kept.
A listing that has the actor's own files is `moves/lost_folder_is_listed_in_part.py`.
