# F1521: a task was refused a lock by its own earlier attempt

**How it showed.** A node was paused as its task opened an HDF5 file. The task's result was `BlockingIOError`.

**Found by** the check of clients' requests.

**Cause.** The old worker lived on with the lock, and no log had that.

**Fix.** An attribute names the last worker to lock a whole file exclusively. One that is refused waits if that is an attempt of its own job: for as long as it lives on the same machine, and otherwise for five minutes (`files/predecessors.rs`). Python's `flock` and DuckDB go the same way.

**Test.** `files/paused_nodes_worker_keeps_a_lock.py`.

**Cost.** A few system calls for each such lock. Not timed.
