# F50: a replay emptied a file that had been stored by FTP

**How it showed.** A task stored a file by `ftplib` and died with its client open. The replay left the server's file empty, if the port for data was the same again. With a closed client and a file of over 64 MB it raised `ConnectionRefusedError`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Each closed conversation was logged by itself ([F12](F12-other-clients.md)). So one of FTP's two came from the log, and the other was sent again.

**Fix.** If a library's object connects while it holds another connection, the new conversation is logged inside the first. A replay has both or neither. If the object listens instead, the first is not logged.

**Test.** `tests/bugs/network/client_with_two_connections.py`.

What a client that was open at the death had stored is stored again, whole. That is [F12](F12-other-clients.md)'s open socket, so its program, `tests/bugs/network/robot_on_a_socket_moves_twice.py`, stands for both.
