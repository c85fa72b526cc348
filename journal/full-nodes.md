# Nodes that are full of their own tasks

**The problem.** Each one-core node is to make and run 750 logged tasks of 0.5 ms a second. That held, with a fifth of the core to spare. But when producers went flat out, 32 equally busy nodes moved 78% of their tasks, and did no more than 765 each.
A node's core falls free between two bursts, and is granted. The visitors then displace its own tasks, which leave in their turn, and [standing credit](standing-credit.md) keeps both flows going. So a cluster that was pushed a little too far lost what room it had.

And a loop of empty tasks made 4,800 a second, where a trial had made 17,600. The node's loop outranks its workers, so on one core it took that from the producer at every submission, and nothing was batched.

**What was built.** A node is *full* while its own stream of tasks would take 70% of its cores, wherever they run (`scheduler/src/local/fullness.rs`).

- It reports itself as a [crowded](crowded-nodes.md) node does, and so is granted only tasks that have waited 100 ms.
- It tells whoever sends it tasks all the same, which ends their standing credit there.
- With one or two cores, its loop is *patient*: under `SCHED_BATCH` it waits until a worker blocks or has used its slice. Unlike a [rest](rests-and-images.md), that never leaves a core idle.

A node that only runs others' tasks is not full, so a skewed load spreads as before.

Clusters of eight or ten one-core nodes ran side by side on a quiet machine, for 4 s and once each. Every producer had up to sixteen tasks under way. Each cell has the tasks a second for each node, and the share that moved.

| Producers | Offered | Before | Full nodes | And patience |
|---|---|---|---|---|
| Two loops, of empty tasks | All they can | 4,781; 0% | 5,359; 0% | 7,663; 0% |
| Two loops, of 0.5 ms | 750 | 749; 0% | 749; 0% | 749; 0% |
| | All they can | 841; 60% | 1,038; 13% | **880; 29%** |
| Five loops, and nodes that share their cores | 750 | 747; 3% | 748; 1% | 748; 1% |
| | 900 | 824; 22% | 886; 1% | 885; 1% |
| Half of all on one node of ten | 750 | 745; 55% | 746; 50% | 746; 51% |
| | 900 | 887; 58% | 887; 49% | 894; 47% |
| A task with a reading thread | 750 | 555; 34% | 582; 4% | 578; 7% |
| A pool of threads | 750 | 458; 21% | 396; 15% | 470; 9% |
| Coroutines | 750 | 618; 0% | 661; 0% | 685; 0% |

- Skewed, at 750, the slowest 1% of tasks started 103, 43 and 53 ms late. At 900 that was 253, 260 and 87.
- **Patience made one row worse.** A task then holds its core for less time, so nodes no longer counted as full. The making of each task now counts too.
- Patience at all times gained nothing more, and none for crowded simulators: 47.2% useful for 48.8, and 43.8 for 47.1 where nodes shared their cores.

Two things came after that table:

- **A small full node's worker gets 4 ms of tasks at a time,** where it got 0.4 ms, and has 12 ms for them. A task of 0.5 ms then cost nodes 290 and 320 µs for 388 and 401, and workers 821 and 841 for 901 and 905. That is two runs each on a busy machine, where the rate did not change beyond the noise. No quiet machine has timed it.
- **A node stays full for 0.3 s at least.** Visitors slow its own producer, so in two seeds of eight one node kept seeming to have room, and 11 and 16% of all tasks moved.

The target of 10,000 empty tasks a second is missed: the best that was measured is 7,663.

**Wrong guesses.** That 80% would do: a node that is trading waits for results, and holds its core for less than that. And that a period with no new task shows an idle node: bursts may be further apart.
The simulator showed both. Its four producers moved 30% of their tasks, and now move 2 to 4% (`nodes_that_are_all_full_of_their_own_tasks_do_not_trade_them`).

**Weighed, and not built.** The cores' real idle time would see producers too. But beside any other busy program every node would be full, and no fan-out would spread.

## A producer with a thread begins slowly

`benchmarks.fleet` has five producers on each node, each with a thread, and replaces them every five seconds. It made only 60 to 150 tasks a second for each node. Such a task has a snapshot with each of its first calls, and then a savepoint, before its threads take turns.
That delayed it for about 1.2 s, on a busy machine, and took 2 to 3 s of processor time. So that load measures how such tasks begin, and the steps `lasting-rate` and `skewed-lasting-rate` were added to measure the rate. The last three rows above include one such beginning.
