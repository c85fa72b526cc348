# B6200: a chain of deltas begins again while the last delta is being written

**Found by** the main job on 2,000 nodes. Two sections waited for ever, each with the warning `the image is damaged: a delta is missing or out of order`. No release had it.

**Cause.** [A first snapshot in a step had just been made a delta](../full-size-runs.md#where-a-restores-time-goes). To prepare one can take a second on a crowded node, and the process did not count as busy meanwhile.
So the next reminder found a snapshot due too, and acted as soon as the first had been captured. It saw no deltas, since the writer had yet to name them, and began again at the base.
The writer then ended, and named them. So the second delta was listed after deltas that it did not follow.

**Fix.** A snapshot that has fallen due in a step is dropped if another is under way.

**Evidence.** With probes, the main job on five local nodes entered that code twice in 30 s while a writer was at work, both times in a section. No chain was damaged there.
`test_a_snapshot_that_falls_due_while_the_last_is_written_leaves_the_chain_whole` forces the order of events. Without the fix its actor cannot be restored, and falls back on its retained log.
The large run's images were not kept, so that this damaged them is inferred from the symptom and the class.

**Why it was missed.** It needs an actor's call of over a second on a slow node, and then that actor's death. The run on 128 nodes has two such actors, and that on 2,000 has 39.
Three earlier tries at a test that waited for real reminders passed without the fix.

**Later.** Each delta of a periodic snapshot is checked against the digest of what it follows, before it is offered to the node. One that does not follow is dropped, so the history stays, and the next begins at the base (`test_a_delta_that_does_not_follow_its_chain_is_not_kept`).
A restore checks the links of any chain first. No other node would do better, so a broken one falls back on the retained log, or else its work item fails with that reason. No test reaches that failure.
