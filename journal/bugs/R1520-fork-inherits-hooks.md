# R1520: a fork used its worker's turns and snapshots

**How it showed.** With no fault, a child that a task's thread had started raised `SessionLost` at its first write. One that an actor's thread had forked hung.

**Found by** the check of clients' requests, and the tester of the outside world.

**Cause.** The child kept the listeners that begin cuts. And `threading`'s own handler of a fork takes a lock ahead of ours, and so asked for a turn.

**Fix.** No such listener is called in a fork. A thread is pinned while it forks, so its locks are plain ones until the child has left the turns.

**Tests.** `processes/child_beside_a_thread_cannot_write.py` and `processes/actors_thread_forks_and_hangs.py`.
