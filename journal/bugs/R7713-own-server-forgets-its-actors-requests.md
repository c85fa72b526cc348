# R7713: own server forgets its actors requests

**Found by** a tester. LOST state, and WRONG replies, in silence. One ordinary fault: a node dies. Default settings. An actor runs an HTTP server in a thread of its own, and its methods post to it on 127.0.0.1. After a death the server has forgotten the requests that it had answered. Right: 0 to 7. The control kills nothing.

**Cause.** The requests are taken from the log and not sent, since `may_be_helper` (_worker/effects/network/responses.py) asks only whether the work has a child. A guess: its output snapshots are partial, and the replay that is tried first does not seem to diverge.

**Fix.** A port on which the process itself listens counts as a child's does.

**Test.** `tests/bugs/network/own_server_forgets_its_actors_requests.py`.
