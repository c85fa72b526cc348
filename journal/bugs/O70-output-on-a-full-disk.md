# O70: a submitted script lost its last output on a full disk, or never ended

**How it showed.** A script filled the disk of the temporary folder, printed, and exited by the system call. The job had its status, and 5 of its 30,006 bytes. One that ended in the usual way waited until there was room.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** When `splice` failed, the spooler read the pipe into its memory, and tried to write that until it could. The node, which finishes such a step ([O11](O11-script-os-exit.md)), sees only the file and the pipe.

**Fix.** What does not fit stays in the pipe, and the script's own ending reads it there, as the node does. A script that prints more than the pipe holds still waits for room, as does a savepoint.

**Test.** `tests/bugs/jobs/submit_loses_output_on_a_full_disk.py`.

**Cost.** None.
