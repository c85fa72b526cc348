# S24: the old folders of most voters, on machines that stayed up, go on without the rest

**How it showed.** Two nodes of three were killed, and went on from copies of their folders on other machines. Later all were down, and the first two machines
started their nodes again. They went on without the third, and an actor with 100 confirmed calls was gone. One such folder does no harm, as the others
know of the later view.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [Watermarks](S6-machine-never-returns.md) know only of the lives on their own machine. Those two were as old as their folders.

**Thought impossible.** `membership/moved_folders_come_back_old.py`. Take a run in which nothing is moved: two nodes are killed, the third machine is lost, and the two are
started again. They have the same disks and memory as above, and hear the same, since nothing of theirs was running on those machines to be told of the move.
So a rule that waits above also waits here, and no majority would ever go on after a kill, which was S6. That is by far the commoner run. Move a folder, and leave no copy.

Nor can the move be made safe instead. The two sets of machines, those that were left and those that went on, have none in common, and no message passes between them. So whatever the second
does, the first does what it would have done.
- *A folder that finds itself elsewhere joins as a new member.* That fences the old one only in views that the machines which were left never see. And with most voters moved, no
  quorum could admit it. Empty folders with the old IDs, which are how a lost machine is replaced, make the same run.
- *It waits for an operator's word.* That changes when the second set goes on, and not what the first does later.
- *Watermarks expire, and moved folders wait that long.* That is safe. But a short term brings S6 back for any node that stays down for longer, and a long one stops
  every cluster that is restored on other machines, or whose Slurm job is requeued, for as long.
- *A folder that has been read since its node died is not trusted.* Access times miss a snapshot of the device and a `noatime` mount, and every backup would bring S6 back.

None of these was tried in code.

**Fixed all the same.** That shows only that both runs must wait. They now do, unless one voter of the majority has been running all along. See [old disks](../old-disks.md).
