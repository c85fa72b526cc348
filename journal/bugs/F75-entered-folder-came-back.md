# F75: a replay brought back the folders that a command had removed

**How it showed.** A task ran a solver in a folder for each case, by `os.chdir`, and cleared that away with `rm -rf`. After one death all the folders were back, empty, and its later listings had them.
Where each case had the same folder, the next `mkdir` raised `FileExistsError`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replay puts back a folder that it must enter ([F32](F32-folder-that-was-entered.md)), and took it away only at a removal in its own log. A command's or another task's is not there.

**Fix.** It is taken away as the process leaves it, if it is still empty.

**Test.** `test_a_folder_that_a_replay_has_put_back_goes_though_a_command_had_removed_it`.

**Cost.** None with no failure.
