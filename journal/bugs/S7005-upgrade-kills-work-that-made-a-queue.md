# S7005: upgrade kills work that made a queue

**Found by** a tester of 0.3.0. LOST state, and an ERROR in place of a result. No fault: only the upgrade from 0.2.0, as the changelog describes it. An actor and an unfinished task have each made a `ray.util.queue.Queue`. Afterwards the actor is dead for good, with all that it had acknowledged, and the task raises NondeterminismError ("its call number 1, to _QueueActor, was different"). A submitted script goes on, with that warning. Work that has taken a snapshot since it made the queue is spared. With `--control` 0.2.0 is stopped and started, and both go on.

**Cause.** A replay compares the new actor's interface. `_LATER_METHODS` (python/upwell/_remote/interface.py) leaves `get` and `put` out of the queue's, to match the first two releases. But 0.2.0 had both, and no such list, so they are in every interface that it has recorded. `test_our_own_actors_have_the_interfaces_with_which_they_were_released` pins only the older one, and no upgrade test replays a `Queue()`.

**Fix.** A replay asks its node which of the queue's two released interfaces comes next in its history (`Op::IsNextInHistory`), and sends that. To leave the interface out of the comparison could not work, since a history has only the digest of the whole submission.

**Test.** `tests/bugs/upgrades/upgrade_kills_work_that_made_a_queue.py`.
