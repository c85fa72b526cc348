# R2351: a question about the machine raised in a replay

**Found by** a reader of `effects/machine.py`.

**How it showed.** An actor had asked for the priority of a process. That had ended by the time of the replay, so the question raised, and the actor died.

**Cause.** The real function was called first, and only its answer was exchanged for the recorded one.

**Fix.** An error is recorded and exchanged as an answer is.

**Test.** `replay/machines_error_is_not_replayed.py`.

**The fix brought a loss,** which the tester of the core found. The error stayed in a variable of the frame that raised it. That cycle kept its callers' variables, so a file that was left to close on return stayed empty (`files/caught_error_keeps_its_callers_files_open.py`). The variable is now deleted.
