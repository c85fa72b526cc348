# R7712: child at the machines address forgets its requests

**Found by** a tester. LOST state, and WRONG replies. One ordinary fault: a node dies. Default settings. An actor starts an HTTP server as its child, and talks to it at its machine's own address, as RL frameworks do with an inference server and `get_node_ip_address()`. After a death the child is started again or restored, but the answered POSTs (such as "update the weights") are taken from the log and never reach it. Right: 0 to 7, as at 127.0.0.1 (`--loopback`). The control kills nothing.

**Cause.** `may_be_helper` (_worker/effects/network/responses.py) knows this machine only as localhost, 127.*, ::1, 0.0.0.0 and its host name. It is the other half of `child_makes_local_posts_repeat`: ask who owns the listening socket, and do not guess by the name.

**Fix.** Every address of the machine counts, and so does any name or address that a replay has been told for its first machine.

**Test.** `tests/bugs/network/child_at_the_machines_address_forgets_its_requests.py`.
