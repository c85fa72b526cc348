# Who runs next

**The problem.** A node took the first queue whose job fitted, and each queue was first come, first served. Three programs showed what that costs.
A task of two cores had not started after 795 later ones of one core ([M10](bugs/M10-wide-task.md)). A second program waited for most of the first one's 40 s
([M15](bugs/M15-second-program.md)). And 200 producers filled a disk before any consumer ran ([M9](bugs/M9-producers-first.md)).
Reading the global scheduler showed the same between nodes. Actors and groups were given only room that was reported free, and under a backlog none ever is. A GPU task was never
sent to a node that had a queue of CPU tasks.

The options below were weighed by reasoning, unless they have figures.

## One order

Each queue, now of one program, is *due* from when it was last served, plus a minute times the part of the node that its program's tasks hold. The earliest goes first (`scheduler/src/local/order.rs`).
A wait of under 100 ms counts as none, so one program with no backlog is served in the old order, to which the main job was tuned.

| Instead of | Why not |
|---|---|
| Turns between programs | Tasks of 10 s beside tasks of 1 s get nine tenths of the cores |
| Least time used, as in Linux | Nothing can be interrupted, so whoever is behind takes every core for a whole task's length |
| Strictly the least held | A program whose tasks never end could start no other beside another's backlog |
| The dominant share of any resource | One GPU task would put its program last for every core |
| Counting actors | The main job's hold three quarters of the cores, so its tasks would get none of the rest |

## Saving up

Slurm reserves for the first wide job and backfills by declared run times. Here nobody declares any, and rollout tasks often never end. To save up behind one of those idles the node for ever,
and deadlocks a program whose long task waits for short ones. A timeout that doubles still idles it half of the time.

So the node first watches: it waits until enough of the jobs that were running have ended. It then saves for four times as long as that took, or 2 s. Behind a task that never ends the watch never ends,
and costs nothing. Watching also leaves narrow tasks half of the time, with no constant to tune. The price is that a wide task waits about two lengths of the narrow ones, and not one.

Beside tasks of an hour, saving would still idle cores for an hour. After a second, each program may therefore try one job in the room, and two more for each that ends quickly.
A first version only counted those credits. A program that mixed brief and long tasks would then have earned with one what it spent on the other, and the room would never have drained. One overstay now ends its backfilling.

## Between nodes

A report now lists a node's queues by *line*, a hash of program and shape, and what its older tasks hold. Once jobs have waited 100 ms, a global scheduler counts only their own line
when it evens out queues, and lets actors queue where only tasks are in the way. It still sees no job.

A group's owner does the watching from those ages, and tells the nodes that it chooses how long to save. To let every node simply hold a request was simpler. But the group's other bundles would then sit idle, round after round,
behind a task that never ends.

While only tasks' room counted between nodes, a sweep of narrow actors or groups starved a wide one. Theirs counts too now, but only on a node that one of them has left since the watch began.
Otherwise each actor that had just started would look like room that turns over. A global scheduler sends one wide task or actor to wait on such a node. A group that is being saved up for still takes room that comes free elsewhere.

Twenty threads kept two to four nodes of three cores full of actors or groups that lasted half a second. The first column is how long a task, an actor or a group then waited for whole nodes.
The second is a sweep of 80 groups of one or two cores, on eight, which could take 19 s at best. All are *measured*, at a load of 60 to 160.

| | Wide work waits, s | The sweep takes, s |
|---|---|---|
| `889bb94` | Not measured | 20.5, 22.3 |
| The first version | 1.2 to over 40 | |
| A task stays while its node saves up for it, and a later group does not keep it out | 0.1 to 5.6 | 26.9, 27.5 |
| Only one of a shard's groups at a time counts on such room | 0.8 to 6.1 | 20.1, 22.3, 22.6 |

In the first version a wide task and a later narrow group could each keep the other out, until the task's time was up. That, and the task's moving on too soon, were found by reading and mended together.

A first cure, `4ae404c2`, was reverted because `test_groups_that_each_need_the_whole_cluster_take_turns` hung once in the whole suite, with every core reserved.
Repeated on three crowded cores, its body took over 45 s in 13 runs of 81 with the change. Without it, all 433 took under 7 s. We had run that old test only twice, and repeated just the new ones.
The likely mechanism, from reading: bundles that are granted but not yet open counted as room that turns over.
So groups saved up for each other's halves while they held their own, and each such wait was longer than the last. Such bundles no longer count, and a node refuses a group as soon as one is in its way.
That test's body then took under 4 s in 49 runs of 50 on three crowded cores, and 12.5 s in the first, which started the workers (*measured* at a load of 110).

## Consumers

| Tried on paper | Fails for |
|---|---|
| The earliest submitted first | All producers submitted, and then all consumers |
| The latest woken first, as Dask does | A consumer that is submitted after `wait`, or that has moved to its argument's node |
| The newest argument first | Producers that each take a `put`: they run in reverse |
| Turns between functions, as Ray does | Three consumers for each producer |

What was built: under a backlog, of the functions that take refs, the one whose jobs began to wait last goes first. That is the last stage of a pipeline, even if the producers take weights by ref.

Consumers of another shape are in another queue. A fixed delay of 5 s for their producers failed its test: with consumers of two cores, each turn let in more producers than were consumed in 5 s. The delay now grows with the consumers that wait.

## The rules, as a user sees them

| Rule | What you see |
|---|---|
| Programs share evenly | A core that comes free goes to the program whose tasks hold fewest, and so for GPUs and other resources. Actors and groups do not count, since they cannot give anything back |
| Work that has begun goes first | After a failure it gets its bundle back before waiting work does. A task keeps its GPUs and custom resources through a crash of its worker, and is first in the queue for them after its machine has died, but for its program's deeper tasks |
| Large requests do not starve | Freed cores are held for a task, actor or placement group that needs several |
| Consumers go first | A function that takes refs goes before a backlog of others, so results are used as they are made. The backlog still gets one turn in 33 |
| Other functions take turns | One evaluation does not wait for a thousand queued rollouts |
