# M11: a node without descriptors tells no script

**How it showed.** Work waits on a node that has reached its limit of open files, and only the node's log says why.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A worker costs its node four descriptors, and the acceptor only logs its error.

**Still open.** `tests/bugs/limits/node_without_descriptors_says_nothing.py` shows it. No fix has been tried.
