# M11: a node without descriptors tells no script

**How it showed.** Work waits on a node that has reached its limit of open files, and only the node's log says why.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A worker costs its node four descriptors, and the acceptor only logs its error.

**Fix.** A node asks for no worker that would take the last eighth of its descriptors, which its logs and peers need. It first ends its idle workers, and then warns each program
that has a job waiting. It does the same if `fork` fails, if its template keeps dying, or if no worker has come for most of a minute.

**Tests.** `tests/bugs/memory/node_without_descriptors_says_nothing.py`, `node_without_processes_says_nothing.py`.
