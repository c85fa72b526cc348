# C9: an array from the store changed under a forked child

**How it showed.** A driver handed each batch to a `multiprocessing.Process` and dropped it. The children read later batches.

**Found by** the audit of `d39d859`.

**Cause.** The parent gave the loan back while the child still mapped the store.

**Fix.** Before a fork, and when a connection ends, the client takes a read lock on each part of the shared memory that it has on loan. The
locks belong to a mapping that a child inherits, so they last until it ends or execs. The node looks for one before it uses any memory again.

**Tried first.** The parent kept its loans until a pipe that the child inherited was closed. That missed a child that outlived its
parent, and one that closed all descriptors, as a daemon does.

**Tests.** `tests/bugs/processes/array_changes_under_forked_child.py`, `array_changes_under_orphaned_child.py`, and the arena's own.

**Cost.** A long-lived child keeps all that was on loan at its fork in the store's memory. One more system call for each blob that is
freed. Not measured.
