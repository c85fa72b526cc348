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

## What still reaches one node from all

- A value under 32 KB, small code included, travels in the letter of each task that needs it.
- An ID that arrives from outside the engine, or from a lookup, is held at its owner: one letter from each node, and one
  more to read it. Borrowing through relays was not built, since two nodes could end up holding it only at each other.
