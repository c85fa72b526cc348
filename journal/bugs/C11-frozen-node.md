# C11: a worker that ended while its child process lived froze its node

**How it showed.** Drop an actor that has a `subprocess.Popen`, and no task ran on its node again. A task that started a child and
crashed stopped a cluster of three, one node with each retry.

**Found by** the audit of `d39d859`.

**Cause.** The node reads a worker's output once more when the worker ends, on its own loop. The pipe was a blocking one. It was
empty, and the child held it open.

**Fix.** The node sets `O_NONBLOCK` on its end of each pipe that it is handed. The worker's end blocks as before.

**Tests.** `tests/bugs/processes/actor_with_subprocess_freezes_node.py` and `crashing_task_with_child_stops_cluster.py`.

**Cost.** Two system calls for each worker. Not measured.
