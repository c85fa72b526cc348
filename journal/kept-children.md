# A declared task keeps its brief children

These have since been [deleted](bugs/C5-one-task-to-a-process.md), because they shared their parents' globals.

**The problem.** Declared tasks on eight nodes made about 500,000 empty tasks a second, against a goal of 1.5 million. Each
cost 22 to 24 µs of CPU, and 9 to 10 of those were in a node's one thread, whose [profile was flat](cost-of-a-task.md).

**Options**, weighed on paper.

- *One record and one table entry for a run of children.* That spares the log, but each child still crosses three sockets
  and is pickled, framed and scheduled, which is more than half of its cost.
- *Tell the node in bulk, and let the parent run what the node has not taken back.* Two parties then race for each child.
- *Tell the node nothing until someone else could know of the child.* Every way for an ID to leave a worker is a request, so
  one check before each request is enough, and only the worker ever decides.

**Chosen:** the last. A kept child waits in its worker's *nursery*, and runs in whichever thread calls `get` on it. It is
*revealed*, and is an ordinary task from then on, when a request names it, when it uses the engine, raises, or returns something
large or with refs, when its parent ends, or after 50 ms. One that has begun is submitted as begun, so nothing runs twice for it.

**Which are kept.** Only declared children of declared tasks, so no value is shown that a re-run could not give again. The node
must first have seen the function run. Children of under 12 µs are kept without limit, and others until they come to 0.6 ms, so
long ones still spread. Both limits are estimates. When a child has run for 2 ms, 16 of those behind it are submitted, and four
times as many every 2 ms after that. A crash is charged to nobody, and the parent then runs again keeping none.

**Replay.** Which children were kept depends on timing, but a history must not. So declared children are recorded apart from
it, by their place among themselves, and a gap there means nothing. A task that has called an actor still sends its own reads
to the node, because a re-run's first other read is what ends its [booking](bookings.md).

Tasks a second on eight nodes with three copies on disk, measured on a quiet machine with 32 cores:

| Commit | | Runs |
|---|---|---|
| `491a122` | Every child logged | 522,000; 530,000; 563,000 |
| `a63f910` | Kept | 530,000; 535,000; 442,000 |
| `44bd3ed` | Kept through a lost time slice | 831,000; 838,000 |
| `df6adb0` | Siblings share an entry, and saves are quicker | 1,680,000; 2,000,000; 1,800,000 |

**The first version gained nothing.** On a busy machine two preempted runs made a function look slow, so its children were
submitted, which made the machine busier: on four shared cores only 17% ran in their parents. A run now counts as at most
twice the mean, and a stall gives children up by degrees. Then 99% did.

**A kept child still cost 7 µs**, and 13 when two parents shared a physical core. It had a spec, a digest, two table entries and
an order of its own. Now siblings share one entry and one order, and a digest is taken only of a child that is revealed. That
leaves 2.3 to 3.2 µs, half of it in the interpreter.

**The simulator at first tested almost none of this.** Only a task that may be retried keeps children, and most seeds allow no
retries. Two planted bugs went unnoticed, which is how we knew.

**A false claim goes unchecked.** A running digest of kept results could ride on the parent's next submission. It was weighed on paper,
and not built. Whatever such a value has done to a saved submission is checked already, by that submission's own digest, and the
parent's result comes from one attempt. So the digest would catch only values that had left no trace, and only those read before a
saved submission, of which a parent that just maps and sums has none. Since which children are kept depends on timing, it would have to
cover every value that the parent reads, by meaning and not by its pickle, and a parent that reads on several threads has no fixed order.

**Not done.** A child with a ref among its arguments is never kept, and a kept child keeps none of its own, so chains and
recursion gain nothing.
