# R7718: child on a handed socket forgets its requests

**Found by** a tester. LOST state and WRONG replies, in silence. One ordinary fault: a node dies. An actor binds a socket, hands it to a server that it starts (as `uvicorn --fd` or `gunicorn --bind fd://` take one), and closes its own copy. The port listened before the child began, so the child is taken for an outside server, and is not sent its requests again. Right: 0 to 7. The control kills nothing.

**Fix.** This came from R7711's fix, which took every port that listened as a child began for a stranger's. Those that the process itself has open no longer count.

**Test.** `tests/bugs/network/child_on_a_handed_socket_forgets_its_requests.py`.
