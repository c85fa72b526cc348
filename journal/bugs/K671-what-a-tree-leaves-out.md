# K671: what a snapshot of child processes leaves out

**Found by** working through [their design](../process-trees.md). None of these has been seen in a program.

**Files.** One that a child had made and closed, on its machine's own disk, was unknown to the job. [Its calls are now caught](../child-changes.md) (`disks/childs_files_stay_on_a_lost_disk.py`).

**Children that had no snapshot.** These now have one (`tests/recovery/test_trees.py`, `processes/scripts_child_is_started_again.py`).

| With | How it is held |
|---|---|
| A terminal | What is queued cannot be peeked at, so it is read and put back with editing off. A restored shell failed as it handed its terminal to a group's old ID, so that call is caught and translated |
| A POSIX timer, as `timeout` has | Timers are made until one has its number |
| A named pipe | If both ends are in the tree |
| A daemon beside it | It is found by its mark during the pause, and is forked twice at a restore |
| A lock | It is taken again, unless another has written to the file |
| A listing | By its place in the same folder, or in any if it was at the end |
| A submitted script as its parent | The pipes of its output are carried |

**A connection to the outside** comes back reset, as the worker's own does, once a child has made a change that would show twice (`appends/child_with_a_connection_appends_twice.py`).
One that has only written files afresh, as `curl -o` does, is still started again, since a reset would make it fail where a second run succeeds.

**Still open** (`sqlite/child_with_a_database_starts_again.py`). Other rights or namespaces, a database's table of locks, a child that a signal has stopped, and any child where `ptrace` or `pidfd_getfd` is refused, as Docker does the latter by default.
To bring a stopped child back stopped would be easy, but one that a freeze of its machine had stopped would then never go on.
Descriptors could be passed over a socket instead. Under Yama a daemon cannot be traced.

To hold a child's writable map as its parent's are held was weighed, and not built. Nothing sees a child's stores, so it would come back with memory that is older than its file. A database survives a restart, but not that.
Any other map is now [held with a twin](../childrens-stores.md) (`maps/child_with_a_map_appends_twice.py`).

An answered call's repeat, and that of a command which was under way, are [given up](F11-children-run-again.md#given-up-a-command-that-was-under-way-and-an-answered-call).
