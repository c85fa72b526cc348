# O425: a restoring hook meets the server that its actor had started

**How it showed.** An actor started a simulator, and kept no `Popen`. Its `__upwell_restore__` starts another. After its worker alone was killed, the first still had the port: 7, 8, 9 for 4, 5, 6.

**Found by** working through what [O420](O420-children-outlive-their-worker.md)'s fix releases. The first release has it too.

**Cause.** A checkpoint releases such a process, since as a rule nothing starts it again. Whether a hook will is not known until it does.

**Still open.** `children/restoring_hook_meets_the_old_server.py`. No fix has been tried. A checkpoint could give the process a mark made of its actor and its command, which no sweep touches. A hook, or
a constructor that is replayed after a fallback, would then kill it just before starting the same command.
