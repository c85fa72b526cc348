# S24: the old folders of most voters, on machines that stayed up, go on without the rest

**How it showed.** Two nodes of three were killed, and went on from copies of their folders on other machines. Later all were down, and the first two machines
started their nodes again. They went on without the third, and an actor with 100 confirmed calls was gone. One such folder does no harm, as the others
know of the later view.

**Cause.** [Watermarks](S6-machine-never-returns.md) know only of the lives on their own machine. Those two were as old as their folders.

**Still open.** `cluster/moved_folders_come_back_old.py`. Take a run in which nothing is moved: two nodes are killed, the third machine is lost, and the two are
started again. They have the same disks and memory as above, and hear the same, since nothing of theirs was running on those machines to be told of the move.
So a rule that waits above also waits here, and no majority would ever go on after a kill, which was S6. That is by far the commoner run. Move a folder, and leave no copy.
