# Placement groups

**The problem.** A group needs all of its bundles or none, its jobs must find their bundle from any node, and both must
hold when a node dies. Nothing central may see every task, and a job in no group may pay nothing.

| Option | Why not |
|---|---|
| Each bundle an actor, and jobs follow its trail | Nothing makes the bundles atomic, and "any bundle" needs someone who knows which has room |
| The owner's shard deals the group's jobs to its nodes | Every job of a large group passes through one shard, with two saves between one task and the next |
| A planner written in Python, as an actor | A process for each group, and out of the simulator's sight |
| **Reserve by letter, and offer bundles as resources** | Chosen |

Only the last was built. A group is an actor that never gets a worker, so names, `detached`, holds and `kill` came free. Its
owner surveys the global schedulers, chooses nodes and asks them by letter. Once all agree, each offers its bundles under
names with the group's ID in them, and the local and global schedulers do the rest. A new primary gives up its shard's
reservations, as its predecessor's workers are gone. That one rule is all the recovery there is.

**Measured** on a busy machine, with three local nodes of two CPUs (`python -m benchmarks.placement`):

| | First version, one run | Now, two runs |
|---|---|---|
| A group made, ready and removed | 3.5 ms | 4.1 and 3.5 ms |
| Cores busy with 10 ms tasks, in no group | 91% | 90 and 88% |
| The same, in any bundle of a group | 88% | 92 and 88% |
| 1,000 groups at once | 27 s | 12.8 and 12.3 s |

The last row is the design's price: a node's load report lists every bundle on it. At first each turn of the loop also
compared the whole list with the last report, which was 41% of the node's time. The first guess, that the global scheduler's
copying was to blame, changed nothing (31 s). What is left is mostly the sending and reading of reports. Sending only
their changes would cure that, and has not been needed.

**What the simulator found.** In 10 of 4,000 seeds a group's task waited for ever. Its shard was away from home, on the very
node that had its bundle, and a global scheduler never offers a task the node that is asking. It now leaves out the
shard's home instead. Three planted bugs are caught within 300 seeds (`reserve-what-is-taken`, `open-a-bundle-twice` and
`forget-a-dead-nodes-bundles` in `crates/sim/plant_bugs.py`).

**Environments ride with code.** A function is stored with the program that it is part of, so a `runtime_env`, the current
group and the count of cores are fields of that program, and inheriting them needed no new message. The price is that a
function is stored once for each combination with which it is used.

**A deadlock after a death.** Reserving is all or nothing, but rebuilding was not: a group keeps its surviving bundles. In
one seed of 12,000, three groups had each lost a bundle and held between them all the room that was left. Giving up
after a timeout would also evict a lone large group that is only waiting for a new machine. So a survey carries the first
group that has been stuck for 30 s, the global schedulers pass on the first that they have heard of, and the others yield.
