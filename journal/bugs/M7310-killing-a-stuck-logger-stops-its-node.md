# M7310: killing a stuck logger stops its node

**Found by** a tester. One fault: a data disk hangs (here it is frozen). An actor appends a line to its log there, so its call does not answer. The program gives up after 3 s and kills the actor. From then on nothing at all is saved on that node, for as long as the disk hangs: tasks that touch no file never answer. Right: they answer within about 10 s, as they do if the actor is left alone (the control). With `--task` it is a task that is cancelled with force=True.

**Cause.** A dead worker's appends hold the log, so that its replay finds them made. When the disk came to count as hung, the kill had closed their step, which passed for a result that had overtaken them.

**Fix.** No output can have overtaken an append to a file that is not steady, so that is no longer asked. A dead worker's appends let go of the log once their disk has taken a second over a job.

**Test.** `tests/bugs/storage/killing_a_stuck_logger_stops_its_node.py`.
