# Overflow stays in the neighbourhood

**Problem.** Every node asked every global scheduler in turn, so its peers grew with the cluster. Ties went to the lowest
ID, so among 200 real nodes the busiest handled 7.7 times the median's messages. And the first scheduler that was asked
took a whole queue, or filled its nodes with actors while others had none.

**Choice.** There is a scheduler for every eight nodes, and each hears sixteen: a *district*. A node asks two districts,
and one more for each 32 jobs that wait and each 10 ms that they have waited. A district takes only its share of a long
queue, and deals actors one to a node. Nodes are shared out by the order in which they joined: by their random IDs, the
largest district had 27. One driver starts 40,000 actors on 2,000 nodes in 13.5 s, at most 23 on any (simulated:
`upwell-scale actor-start --nodes 2000 --share-memory`).

**Moves.** A driver sent 1,000 tasks of 0.3 s to 100 real nodes of one core, on a busy machine. The ideal is 3 s.

| Rule | Seconds | Most moves |
|---|---|---|
| Any job may join a shorter queue; after two moves it waits 200 ms first | 3.5 | 16 in a series of four such floods |
| After two moves it waits 1 s, and goes only to an idle core | 3.4 | 3 or 4 |
| After two moves it stays, unless its queue has stalled | 11.2, 11.8 | 2 |
| The same, and a second move too is only to an idle core (chosen) | 3.6, 3.7 | 2 |

The third row showed the cause: receivers all evened out their queues into the same few nodes, and further moves had
been undoing that. A third move remains possible, when no job of a queue has started for a second and a core is idle
elsewhere. Without it a task could wait hours behind a long one. [That rule has since given way](idle-cores.md) to the second row's.

**Two wrong guesses.** 100 tasks of 1 s on 100 idle nodes took 2 or 3 s, because some cores were granted twice. Most of that
came from asking a district twice in a lap, and from reports left at schedulers that a node no longer used. Before finding
so, we made credit last two moves longer, and had a node report at once that it had filled. Each raised the p99 of a
skewed load of 2 ms tasks from 11 to 19 ms (simulated, 10 nodes), so both were dropped. Such a run still takes 2 or 3 s
about half of the time if it starts just after other work has ended, when reports are stale.
