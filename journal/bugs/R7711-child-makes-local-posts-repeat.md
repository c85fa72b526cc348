# R7711: child makes local posts repeat

**Found by** a tester. TWICE. One ordinary fault: a node dies. An actor has a child process (a simulator; here `sleep`), and posts each result to a server on 127.0.0.1 that is NOT its child (a tracking server, a sidecar, a tunnel). After a death, every answered POST is sent again. No warning names them, and `max_task_retries=0` does not stop it. Right: each once, as without the child (`--no-child`). The control kills nothing.

**Cause.** `may_be_helper` (_worker/effects/network/responses.py) takes any loopback server for the work's child if it has a child. `_Stream.__init__` then sends a logged request again, and `is_watched` is false, so nothing refuses or warns.

**Fix.** As a child is started, the ports on which something listens already are recorded. A server on one of those is not that child.

**Options.** To ask who owns the listening socket would take a child's container, or its daemon, for a stranger, and then lose its state in silence. So the doubt is settled the other way.

**Left.** A stranger's server on this machine that was started after the child is still sent its requests again (`later_server_is_taken_for_a_child.py`).

**Test.** `tests/bugs/network/child_makes_local_posts_repeat.py`.
