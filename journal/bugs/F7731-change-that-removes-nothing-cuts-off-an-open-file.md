# F7731: change that removes nothing cuts off an open file

**Found by** a tester. LOST, in silence, with no fault. A task has a file open by "a+" or "r+". It then clears out the subfolders beside it, by `rmtree(it, ignore_errors=True)` for each entry, which leaves files alone. Or it renames the file to the name that it has. Neither touches the file, but its later writes go to a nameless copy. Right: both lines. The control does neither.

**Fix.** Each removal or move that did not raise was taken to have cost the file its name. Its outcome now says whether the file is still in place, and then it counts as one that was refused. A tree that `ignore_errors` removes only in part was not tried. It came with the fix of F7400.

**Test.** `tests/bugs/files/change_that_removes_nothing_cuts_off_an_open_file.py`.
