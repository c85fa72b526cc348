# F125: a replay did not make its files again in a temporary folder that a reboot had emptied

**How it showed.** A cluster was stopped, its temporary folder was emptied, and it was started again. An actor that appended to a file there answered 1 and not 6. One that had filled a folder raised for good.

**Found by** programs written to test the operator's tools.

**Cause.** A change counted as lost only on another file system or another machine.

**What was left open.** `reboot_empties_temporary_folder.py` and `restart_empties_temporary_folder.py` in `tests/bugs` show it. The first changes the boot's ID. No real reboot has been tried.

**A failed attempt.** A change also counted as lost if the machine had booted since, nothing in the temporary folder was older than that, and the file had gone. That made the first program right.
But programs written to test the fixes to files showed that it harmed files that had lasted. A command whose output had gone to that folder counted as lost, and appended to a ledger again (`reboot_runs_commands_again.py`).
And a move into that folder [took a newer file](F351-replay-moved-a-newer-file.md). So it was undone.

A folder that is emptied with no reboot looks like another task taking the file, which must not then come back. And what was made before the actor's checkpoint is in no replay.

**The later fix.** One of [its own files](../own-files.md) that has gone from a temporary folder is made again if nothing older is left there. No command is run again for that.
