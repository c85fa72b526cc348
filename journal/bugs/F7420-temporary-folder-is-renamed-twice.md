# F7420: a temporary folder was renamed twice

**Found by** the random programs of files, once in 480. A node died just as a task had renamed its folder from `mkdtemp`, and the recovered task raised.

**Cause.** The replay made the folder again as scratch, and counted that as rebuilt. For what is rebuilt it does not ask whether the lost attempt had made the move.

**Fix.** Scratch does not count.

**Test.** `tests/bugs/files/temporary_folder_is_renamed_twice.py`.
