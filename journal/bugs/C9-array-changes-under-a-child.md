# C9: an array from the store changed under a forked child

**How it showed.** A driver handed each batch to a `multiprocessing.Process` and dropped it. The children read later batches.

**Cause.** The parent gave the loan back while the child still mapped the store.

**Fix.** At a fork, what is on loan stays so until a pipe that the child inherits is closed, which its end or an `exec` does.

**Tests.** `tests/bugs/calls/array_changes_under_forked_child.py`.

**Cost.** A long-lived child keeps all that was on loan at its fork in the store's memory.

Still open: the node takes back all loans when the parent ends, so a child that outlives its parent on a shared node is not
covered. Nor is one that closes descriptors which it did not open. Such a child may read another value's bytes, with no error, so give it a
copy. `tests/bugs/calls/array_changes_under_orphaned_child.py` shows it.
