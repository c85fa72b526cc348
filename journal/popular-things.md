# What every node wants at once

**Measured** by `python -m benchmarks.crowd` on 200 real nodes: how often each thing left its source, three copies
included. The driver hands each ref to a task on every node itself, twice over.

| | Before (`385c7de`) | Now |
|---|---|---|
| 10 MB of weights | 219 | 4 |
| The same, by a ref inside a list | 201 | 4 |
| 1 MB of code | 5 | 4 |
| An actor's name | 199 | 4 |

## Blobs

The source already referred readers to earlier ones. But a reader went back to it whenever 250 ms passed, whenever the
earlier reader's task had ended and its bytes were gone, and whenever it wanted the blob a second time.

Now a reader keeps its place in the tree, and a node that is asked for bytes that it lacks fetches them first. It says
that they are coming, so slow can be told from unreachable, and only a relay that is dead or silent is passed over. The
source serves one reader, and its copies stand in for it after that. A blob that has several readers stays for five
seconds after its last use. A tree fixed by the view would spare the source its one small message from each reader, but
would send every blob with a single reader through nodes that do not want it.

## Names

Every lookup went to the founder's shard. Three ways were weighed on paper.

- *Names in the view.* Lookups are free, but every node holds every name, and a kill waits for the coordinator.
- *A cache that expires.* A lookup after `kill` could find the dead actor, or else safety would rest on clocks.
- *A tree of shards that remember, and are told to forget.* Letters arrive once and in order, so this needs no timers.

The last was built. The price is that `kill` of a named actor, and the next claim of its name, wait for every shard that
remembered it. A cold lookup at 2,000 nodes passes three shards on its way. Up to sixteen nodes, lookups go straight to the
registry as before. The simulator shrinks that limit, and catches the planted bug `remember-a-freed-name` in 14 of 200 seeds.

## IDs

An ID that arrives from outside the engine was held at its owner: one letter from each node, and one more to read it. Borrowing through
relays had been put off, since two nodes could end up holding an object only at each other. Beyond 64 nodes it is now done. Nodes are
grouped by seniority, in sixteens and then in 256s, and one member of each group borrows for all of it. A borrow goes only to the lender of
a larger group, whatever the view, so there is no cycle. A relay confirms a borrow only once its own is confirmed, and whoever borrowed
from a lost relay borrows anew from the owner.

The tree of names could have served, but its top would have seen every borrow in the cluster. So the lenders depend on the owner. The
price is that an ID with one reader takes up to two more letters each way, and waits while a relay's shard cannot save.

## The one small message from each reader

That message is a connection. Under the main job the learner's node had 1,674 of them, and each version gave every reader new relays.

- *A tree fixed by the view*, for writers whose last blob was popular. A driver that puts both weights and private arguments would send
  the latter through ten strangers, and nobody would learn of the mistake. Not built.
- *Trackers chosen by hash.* Every fetch would pay for two more round trips to nodes that have nothing to do with it. Not built.
- *The shard that lent the ref is the tracker.* Built, for clusters beyond 64 nodes. It has a connection to the reader already, and it
  fetches only a blob that three have asked it for, or whose writer's last few were popular. A node of the reader's own machine is asked
  first, so that a blob still enters a machine about once.

Readers in different trees could wait for each other, so one that makes no progress in three tries goes to the primary as before.

*Simulated*, one run each, at about `ddce99c`. Before is the same engine with `Limits::is_large` always false.

| Before → after | 20 nodes | 200 | 2,000 |
|---|---|---|---|
| A small value, read by ID: messages at the busiest node | 56 → 56 | 434 → 84 | 4,027 → 104 |
| 10 MB, read by ID: the same | 318 → 318 | 1,255 → 545 | 12,067 → 787 |
| …and seconds until all have it | 0.06 → 0.06 | 0.08 → 0.08 | 0.28 → 0.12 |
| …and times that it leaves the busiest node | 2 → 2 | 2 → 4 | 2 → 4 |
| The main job: peers in ten seconds, of the median node | 18 → 18 | 39 → 33 | 44 → 34 |
| …and of the busiest | 19 → 19 | 199 → 125 | 1,999 → 863 |

```sh
upwell-scale hot-things --nodes N --share-memory
upwell-scale steady --nodes N --cores 1 --actors 1 --rate 0 --rewards --learner --skip-seconds 2 --seconds 10 --share-memory
```

The busiest still grows. On 500 nodes it is the driver's, with 276, and then the learner's, with 195, and no other has over 80. The
program has those two call every replay shard of every section in turn. None of this has been measured on real machines, and with twenty
simulators on each of 128 nodes the median node still had 75 peers in 20 s, where it had 83.

## What still reaches one node from all

- A value under 32 KB, small code included, travels in the letter of each task that needs it.
- A driver that itself sends a task to every node talks to every node.
