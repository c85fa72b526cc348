# O425: a restoring hook meets the server that its actor had started

**How it showed.** An actor started a simulator, and kept no `Popen`. Its `__upwell_restore__` starts another. After its worker alone was killed, the first still had the port: 7, 8, 9 for 4, 5, 6.

**Found by** working through what [O420](O420-children-outlive-their-worker.md)'s fix releases. The first release has it too.

**Cause.** A checkpoint releases such a process, since as a rule nothing starts it again. Whether a hook will is not known until it does.

**Fix.** Such a process is released under a name that is made of its actor and its command, which no sweep touches. An actor that starts the same command while it is being brought back ends it first (`_worker/leftovers.py`).

**What failed.** To name the daemons of commands that had ended, too. A constructor that was replayed then ended a daemon whose later requests no replay sends again: 1, 2, 3 for 4, 5, 6 in `simulator_outlives_its_worker.py`.

**Test.** `processes/restoring_hook_meets_the_old_server.py`.
