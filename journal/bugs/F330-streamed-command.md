# F330: an async actor that had streamed a command's output died in its replay

**How it showed.** A finished call had read both outputs of a command into one list, or read in chunks, or talked to it line by line. After its node's death the actor was dead.

**Found by** programs written to test recent fixes to the Python API.

**Cause.** A fix for [F11](F11-children-run-again.md) gave the replay a stand-in for the command, which prints everything at once and exits.
An async actor's loop replays its pipes' events one by one, but reads the pipes live. So the first read took all, and the later events never came. `returncode` could be set too early, too.

**Fix.** That fix was undone. To keep it for a command that is read in one piece was not tried, since its stand-in would still end too early.

**Test.** `tests/bugs/processes/async_actor_streams_a_commands_output.py`.

**Cost.** An async actor's replay runs its commands again, as it did before. That is open under F11.
