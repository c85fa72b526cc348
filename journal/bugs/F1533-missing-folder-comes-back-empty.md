# F1533: a working folder that a recovery lacks comes back empty

**Found by** the tester of the core. Two more ways of taking one machine's files for another's share this ID.

## The working folder

**Cause.** A replay, a pickle and an image each make the working folder again, since it may be scratch that a later call leaves. None knew whether others had files there.

**Fix.** `chdir` logs up to 256 of their names, and whether there were more. A folder that a recovery makes has an attribute. Until one of those names is back, these raise `RuntimeError` for that folder (`replay/lost_folders.py`):
a new listing or walk that could have shown one, an `open` or a `stat` of one, a question whether one exists, and any command of the user's that starts there.

At first every listing raised. That broke an actor which looks only for its own files there (`disks/moved_actor_cannot_list_its_own_files.py`), as would refusing every use of the folder.
Then only an empty listing did, which left the rest silent (`disks/lost_folder_is_listed_in_part.py`, `disks/command_finds_a_lost_folder_empty.py` and `disks/lost_folder_answers_other_questions.py`).

A second reading found that `os.access` was still silent, which is mended. It also showed the price: a command that needs only the actor's own files raises too, since nothing tells what a command will look for. The error says how to go on.

The error was `FileNotFoundError` at first, so code that has a default took it. Any `OSError` would meet the same in `except OSError`, `os.walk` and `glob`.
A child with no input log passed by the guard. A fork now keeps it, and a spawned child gets it among its settings, only if a folder is lost (`disks/lost_folder_fools_forks_and_defaults.py`).

**Tests.** `disks/missing_folder_comes_back_empty.py` and `disks/missing_folder_is_missed_after_a_checkpoint.py`.

## Native code

Native code may take any error for absence, so the step itself fails (`files/lost.rs`). The net is given the lost names. A listing of the folder, or a look for one of them that no input log answers, ends the open step with `NondeterminismError`, and its actor lives.
An opening of the folder itself is let through, since that is how a save is synced. The price is that native code which lists the folder only for its own files raises too, as `os.listdir` does.

A second reading found `chdir` and `readlink` silent, and that a folder of over 256 names kept HDF5 from creating a file. Both are mended: beyond those names only a read or a question counts.

A child's openings are held by its supervisor, and one of a known name ends its parent's step likewise. **To count its other questions was tried, and given up.** The supervisor cannot tell native code from the child's own shims, which ask about the same names. So a fork that only computed `1 + 1` failed its step, and so did `lost_folder_fools_forks_and_defaults.py`.

**So were its listings.** To count a child's opening of the folder itself made a fork's `opendir` raise. But an interpreter lists its working folder as it starts, so a spawned pool that computed `1 + 1` raised too, and one of a fork server hung. Both are right without that.
An append that creates its file reads nothing, so it differs only by the bytes that went with the disk.

**Test.** `disks/native_code_finds_a_lost_folder_empty.py`.

## Cloned volumes

**Cause.** A volume was known by its UUID alone, so that it could move between machines. Its clones have that too, and the same inodes.

**Fix.** The first worker to see a volume gives its top folder a random label. One that cannot be labelled is known by its machine, as a root is.

A clone of a labelled volume still passed for it. So each machine and each boot adds a label, and a volume is the one that a log means if it has had that label. A restored image also forgets the labels that it knew.

**Tried.** To know every local disk by its machine alone. A volume that had really moved was then taken for lost, and a row that its database already had was inserted again: 3 rows for 2.

**Tests.** `disks/cloned_disk_passes_for_the_same.py`, and `disks/clone_of_a_used_volume_passes_for_it.py`, which has that database too.

## Names that two actors come to later

**Cause.** Only a recovery displaced a file, so trainers that went on to the same step wrote one checkpoint.

**Tried, and undone.** Each actor's file named its class and its first disk, and whichever of two such actors met the other's file displaced that of the one which had moved. That made `disks/twins_go_on_to_the_same_new_name.py` right.
But the tester of the fix showed that it hid a checkpoint from its reader, and gave each actor a lock of its own (`files/reader_hides_a_recovered_actors_file.py`, `disks/moved_actor_gets_a_lock_of_its_own.py`).
To part them only at an overwrite made all three right, but would still split a status file that they mean to share. Nothing shows which is meant.

## Left

Those names. A child's native listings and questions, and a `chdir` or a writable opening of a name beyond the 256. An `open` that may create the file, as an append does. Code that catches every exception. A clone that is made of a volume while it is mounted, and then given to the machine on which that volume's work is recovered: it looks just as the volume would had it moved. Only a label for each change could tell them apart.

**Dangling links** under the lost names were tried, so that any listing would show those and any use would fail by name. The command's program was then right.
But `cp` refuses to write through such a link and `mkdir -p` fails on one, so the user could not put the files back, and other programs would meet them. That was not kept.

**A folder without permissions** was tried for native code, with `opendir` and `open` on a bare folder. As root, with modes 0300 and 0, the listing succeeded and the `open` gave `ENOENT`, so that guards nothing.
