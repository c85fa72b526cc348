# R7714: server child forgets its client commands

**Found by** a tester. LOST state, and WRONG replies. One ordinary fault: a node dies. Default settings. An actor starts a server as its child, and drives it by its command-line client (as with `redis-cli`, `psql`, `adb` or `curl`). After a death the server comes back from a snapshot, or is started again, but the finished client commands are skipped. So it has lost what they did, and the counter goes back. Right: 0 to 7. The same requests by Python's own sockets are right (`--direct`). The control kills nothing.

**Cause.** A finished command is taken from the log (_worker/effects/processes/commands.py). Its connection to a sibling counts as no talk with that child, so its reply waits for no snapshot.

**Fix.** A command that may have reached a living child, or this process, counts as an unrecorded operation. So the process and its children are saved with its outcome. That costs a snapshot for each command of work that has a living child or a server, once any of its children has connected to anything.

**Test.** `tests/bugs/processes/server_child_forgets_its_client_commands.py`.
