# F991: a task made all its folders again, under other names

**How it showed.** A task makes twenty folders, each named by a native `getrandom`, and returns the names. After its worker's or its node's death it made twenty new ones, and left up to eighteen of the lost run's. Nothing was said.

**Found by** [a check of the output gate](../last-check.md) on five nodes under random faults: 7 of 183 such tasks on `b0f1d29b`, and 2 of 111 on `2776e70d`, which has [F971](F971-change-outran-the-turn-to-a-cut.md)'s fix. It came once more on `39e5de70`.

**Still open.** The cause is not known. In every case the lost run had begun seconds late, during or just after a partition or another node's death. So it seems to take two faults.
Some workers of those runs traced "No cut: the image could not be written: another thread was in the way", but nothing ties that to these tasks.

These were all right: a plain kill of the worker or the node; one after the task had lost a node while it was queued or asleep; one beside two frozen nodes; and kills in crowded or reused workers.

[R1305](R1305-threads-reports-were-dropped.md) mended a likely cause: a savepoint that failed, as one may just after a death, forgot the draw. The check has not been run since.

[R1904](R1904-obstacle-outlived-its-task.md) and [F1906](F1906-partial-cut-was-never-turned-to.md) were two more ways to the same end, and are fixed. The first would explain the traces, since 128 failed tries also take seconds.

A new load then ran such tasks on five nodes for two minutes, with a node killed or frozen every few seconds, and workers killed in between. All 101 were right. But so were all 86 on `9dd278cd`, so that load proves nothing, and the bug stays listed.

**Closed, with its cause still a guess.** The traces name a cut that failed 128 times, after which the output used to leave without one. [It now waits](../no-wait-gives-up.md), and a replay that comes to another name after a draw raises.
The check of the promises was then repeated on seven nodes, with 64 faults of 27 kinds in four minutes. All 272 tasks, threads and scripts that named folders by native draws were right. That load was not run on an older build, so it does not show which change did it.
