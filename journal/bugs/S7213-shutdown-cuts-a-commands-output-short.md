# S7213: a shutdown cut a command's output short, and that was saved

**Found by** the tester of [S7004's fix](../shutdowns.md). WRONG, silently: a task that counted a command's 100 lines returned about ten, if the machine's SIGTERM reached the command well ahead of its worker and its node.

**Cause.** The task read the pipe, and never waited for its child. A worker looked for such children only ahead of an error.

**Fix.** One that has ever had a child looks ahead of each result too, which takes one system call.

**Still open.** A command that handles the signal and exits with 0 or 1 leaves no sign. To hold each result for a second after any child's end would cover it, at that price for each task that runs a command. It needs the command to end, and the result to be saved, before the signal has reached either the worker or the node.

**Tests.** `shutdown_cuts_a_commands_output_short.py` and `shutdown_ends_a_command_by_its_handler.py`, in `tests/bugs/membership`.
