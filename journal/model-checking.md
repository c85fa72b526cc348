# Model checking

The simulator samples long runs. It can miss a fault that needs three rare things in one order. `crates/model` visits
every order within small bounds, using `stateright`. `cargo test -p upwell-model -- --nocapture` prints the counts below.

## What is real, and what is not

**Actor calls run on the real tables.** A shard is an encoded snapshot and at most two unsaved records, and each step
loads the one and applies the others. Lanes, turns, barriers, forwards and holds are therefore checked as shipped. The
node is not: the rules of its mailer, its gate and its replay are copied by hand, so a bug in the node's version of them
would not show here. Forking replays, declared code, blobs, names and kills are not modelled.

**Replication is a model written by hand.** `Copies` cannot be cloned or hashed, and the coordinator's rules are private
to it. The model follows both function by function, but it checks the design, and can drift from the code. It has no
Raft or snapshots, and one blob at most. An entry or a receipt passes in one step, and a node's next view is
always the latest. Each module's documentation has the full list.

**The voters' recovery round is written by hand too.** It decides one version, with Raft reduced to what it allows, and with the convener's
messages in flight for ever. It leaves out how the convener learns who has restarted. The coordinator's own random tests cover that, on the real code.

All three also check that a run cannot come to rest unfinished. That is weaker than progress: it does not rule out a loop.

## Bounds and states

Replication has three machines. A death is a restart, or a burial of a node that may still be running.

| Copies | Writes | Faults | States |
|---|---|---|---|
| 3 | 2 | a death, a bad disk | 493,330 |
| 3 | 1 | two deaths | 3,130,660 |
| 2 | 1 | two deaths, a bad disk | 5,144,006 |
| 3 | 2 | a power cut, a bad disk | 330,795 |
| 3 | 1 | an eviction, a death | 1,942,837 |
| 2 | 1 | an eviction, a death | 1,118,922 |
| 2 | 1 | two evictions | 54,191 |
| 3 | 1 | a death, from the founding on | 756,551 |
| 2, with a blob | 0 | two deaths, a bad disk | 670,159 |
| 2, with a blob | 0 | two power cuts, a bad disk | 7,115 |
| 2 in memory | 0 | two deaths, from the founding on | 2,022,123 |
| 2 in memory | 1 | a power cut, a death | 140,211 |
| 2 in memory, with a blob | 0 | two deaths | 644,571 |

Actor calls have one actor, one driver and one task.

| Shards | Calls | Faults | States |
|---|---|---|---|
| 2 | 4 | two failovers | 21,215 |
| 2 | 4 | two failovers, the actor beside the driver | 8,211 |
| 2 | 3 | two failovers, late acknowledgements | 94,083 |
| 3 | 2 | a failover, a move of each, the task reads each reply | 82,817 |
| 3 | 2 | a failover, two moves of the actor, a checkpoint | 236,500 |
| 3 | 2 | a move of each, holds given back at any time | 51,088 |
| 3 | 2 | a failover, a move of the task | 7,289 |
| 3 | 3 | three moves of the task | 73,608 |

Recovery has up to two proposals by Raft. Two voters were also searched once with five restarts and no such proposal, and with four restarts and a
bad disk (7.6 million states between them). Four voters with three restarts did not end in two minutes.

| Voters | Restarts | Bad disks | States |
|---|---|---|---|
| 2 | 4 | 0 | 1,229,155 |
| 3 | 3 | 1 | 1,260,924 |
| 4 | 2 | 1 | 682,706 |

Two wider searches of calls were run once and passed, with 1,987,526 and 488,036 states. They took a minute between
them, and were not kept. Depth-first search took 11 s on the largest model where breadth-first took 21 s, on four cores
of a busy machine, so only the searches that are meant to fail go breadth-first, for a short trace.

## Would it notice?

Twenty-two tests each take away one defence, and pass only if the checker finds the promise broken. Three more changes
were made by hand to a copy of the real tables, and each was caught: ignoring turns, and undoing each of the two fixes
to barriers (a waiting call did not hold its barrier; a job that passed through a shard again got an older one). Those
two were fixed before the model first ran. It has found one bug of its own, on the day that it was given a blob: a
half-restored copy could still be taken for the furthest (see `bugs/early.md`).

Two of the first thirteen went unnoticed at first. Showing an unsaved reply was missed because a full tail blocked the
driver's reads as well as its writes, which was a hole in the model. Proving a learner on an old receipt needs a death
as well as an eviction, which the budget did not allow.

## What it taught

- Recovery could decide two deltas for one version. A voter that had restarted would take a dead convener's late `Prepare` and `Accept`, after it
  had accepted a later convener's lower ballot, and so hide that decision from the next round. It takes four restarts and messages that outlive
  two conveners, and no random test had met it. An `Accept` now names the incarnation whose promise was counted.
- A wrong guess: that a backup always has every saved record *on disk*. A node that returns with an empty disk can be
  promoted on an offer of what it has only in memory, hand the shard home, and be a backup before its first sync. The
  home node has the records on disk by then, so a loss would take a second bad disk. The check is now of memory.
- If both of the last two proven copies lose their disks, saved records are gone, and a test shows it. An offer says
  only how far a log goes, so if either disk is an old copy rather than empty, the shard goes on from it with no error.
