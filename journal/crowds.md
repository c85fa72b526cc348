# What a node costs in a crowd

**Problem.** Nothing but the coordinator's own tests had run beyond 16 nodes. `python -m benchmarks.crowd` starts 20 and
then 200 real nodes on one machine, each with one core and four copies. It leaves them idle, has each create 15 tasks a
second of which two in three must move, and kills one in forty, the leader and two global schedulers among them.

**Measured**, on a 32-core machine with a load average of 25 to 60 from other work. Each cell is the median node, and
then the busiest. "Before" is `385c7de`, read 3 s after the start and not 15 s, which overstates its idle connections.

| | 200 nodes, before | 20 nodes | 200 nodes |
|---|---|---|---|
| Seconds to start | 4.8 | 0.65 | 4.4 (5.3 in another run) |
| Idle: MB resident | 26.9, 31.9 | 23.9, 24.2 | 21.9, 24.0 |
| Idle: % of a core | 0.14, 0.29 | 0.18, 0.26 | 0.17, 0.25 |
| Idle: messages a second, in and out | 18, 50 | 18, 34 | 18, 34 |
| Idle: connections | 24, 214 | 19, 23 | 14, 32 |
| Loaded: % of a core | 3.1, 14.3 | 5.0, 5.8 | 4.4, 6.3 |
| Loaded: messages a second | 313, 2,422 | 698, 934 | 661, 1,084 |
| Loaded: KB sent a second | 22, 332 | 69, 75 | 69, 134 |
| Loaded: connections | 58, 214 | 23, 25 | 43, 199 |
| Seconds until all copies are back | 0.25 | 0.14 | 0.58 |

The median node works harder than before, probably because [overflow](districts.md) used to go to the same few nodes, where it
shared saves. The node with 199 connections is the driver's, which had just heard from every other.

**What changed.**
- *Views share structure* (`imbl`), and the copies and the lookout read only the difference. Passing the deltas along
  was the alternative, but a node that skips versions has none, and would need a second path.
- *The tree of news keeps its shape.* It followed the order of IDs, so each death gave nearly every node new children.
  Now the last node takes the dead one's place. After five deaths the median survivor made 1 connection and the busiest
  19, against 5 and 163 in a run just before.
- *Requests are repeated less often in a large cluster*, and only its neighbours report a death. Starting 2,000 nodes
  sent one of them 190,000 messages and took 8.2 s; it now takes 2.3 s, and the most is 32,000 (simulated:
  `upwell-scale membership --nodes 2000 --share-memory`).
- *Newcomers get the state from their parents*, and a status has the view only if it is asked for.
- *The leader beats twice a second*, not four times. A silent leader is replaced about 0.2 s later for it.
- *Connections close* after ten idle seconds, beyond the 32 that were used last.
- *A node does not import the Python package.*

**Simulated**, with CPU free (`CROWD_NODES=2000 cargo test --release -p upwell-coordinator crowds -- --nocapture`): 50 of
2,000 that are killed are out of the view in 0.4 s, and 50 that fall silent in 1.9 s. Both take at most five views, and no
survivor is sent more than three shards.

**Left as it is.** Every node holds the whole view, about 320 KB when encoded at 2,000 nodes. A voter still rewrites that
for each change, and the leader looks at every shard to plan one: a join there cost each voter 650 KB of writes, and the
leader 20 ms. Both are paid by five nodes at most ten times a second, and never for a task.
