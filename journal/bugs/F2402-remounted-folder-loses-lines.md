# F2402: a replay put a command's logs back over the very same files

**How it showed.** An actor with pickles had commands append to logs, and another program added a line. The node came back with that folder mounted from another place, and the line was gone.

**Found by** a tester, who left it as a lead.

**Cause.** The new mount passed for another disk, so the replay put back what the commands had left.

**Fix.** A command's trace has the inode and birth of each of its own files. One that has those and the work item's mark is not lost, whatever the disk seems to be (`effects/processes/commands.py`).

**Test.** `disks/remounted_folder_loses_appended_lines.py`.
