# Old disks: who may go on after a restart

**Problem.** Three bugs were thought impossible to fix: [S1](bugs/S1-old-founder-disk.md), [S3](bugs/S3-second-cluster.md) and
[S24](bugs/S24-moved-folders-come-back.md). Each proof showed only that a cluster cannot both go on and be safe. A fourth,
[S420](bugs/S420-backup-and-empty-disk.md), showed that the trouble is not the founder's alone: any council that has ended comes back if
all of its nodes turn up without the news. We now choose safety, and ask an operator where nothing can be known.

## The rules

`coordinator/src/quorum.rs` has the first three, and the model checker runs that very code.

| Rule | Closes | Costs |
|---|---|---|
| A majority does without the rest only if one of them has been running all along | S24 | If every voter was killed and one stays away, `upwell forget` |
| An empty disk takes part in a recovery, but is no part of its majority | S420 | `upwell resume` if most voters lose their disks at once. Of two, that is one, if the other has restarted too |
| A council of one waits after a reboot, unless it can save alone | S1 | `upwell resume` if the founder reboots before anybody has joined |
| A key founds one cluster, and its file says so | S3 | `--found`, to use a key again |
| Voters that were told of more nodes than they remember wait for those | Backups of every voter, if `--join` lists the later nodes | `upwell resume` if a listed machine never joined |
| They also wait if a node without a seat remembers a later version | The same | `upwell resume`, or an empty folder, when a backup is restored |
| Voters that have all restarted listen for a second | A running cluster has time to call | That second, at each `upwell up` |
| A history that finds itself stale stops, on every node and through restarts | Whatever is left | |

`upwell up` has every node that there ever was before it, so it gives the operator's word itself. It does not overrule proof of being stale.

## Options

**Drop the sure majority altogether.** That was the plan, and would have brought [A3](bugs/A3-four-of-five.md) back. But a sure disk has all that
its *seat* did, and can lack only what a copy of the folder did in a recovery. A copy is never sure, so that recovery had every voter, among them any
process that is still running. One such process in the majority is therefore enough, and A3 stays fixed.

**Go on from a sure majority that has no such process,** as the first release did. Take two runs.
1. Every node is killed. All but one are started again, on their own machines.
2. Those same nodes are killed, and go on from copies of their folders elsewhere, with the last. Work is saved. Everything stops, and the originals are started again while the last is late.

The originals have the same disks and memory in both, and hear the same. To go on in the first is to lose saved work in the second, so we wait in both. That has a price: the check of the promises
fails B9 at its fault `one_stays_down_after_blackout`, which is the first run. [A seal](bugs/S1609-majority-waits-for-a-voter.md) was built to tell the two apart, and taken out, since it [could lose saved work](bugs/S2200-copies-that-leave-no-trace.md).

**A rule that is safe, and keeps B9 too?** There is none. Suppose that an engine, with no operator and no clock in its safety, does both of these, for three or more machines:

- (a) If all machines but one reboot and come back with their disks, while the last runs on, it goes on. That is D3.
- (b) If every node is killed, and all but one are started again on machines that stayed up, it goes on. That is B9.

Call the last machine Z, and the others M. Kill the nodes of M at a time t. Copy their disks, block for block, to new machines M', which take their names and addresses while M are unplugged from the network.
To M' and Z that is the run of (a), bit for bit, so they go on, and confirm a write. Stop them, plug M in again, and start its nodes. Nothing has reached a disk or the memory of M since t.
So to M that is the run of (b) in which Z was killed at t and they were started at this same moment. They go on, and answer without the write.

Nothing that a machine can know by not having rebooted helps, since all of it is the same in both runs: watermarks, a boot ID, a process that was left to watch, the inodes of the folder. Nor do the nodes without a seat, which can be among M.
Each way out gives up a premise:

| Way out | What it gives up |
|---|---|
| Watermarks expire after T, and a recovery without them waits for T | Safety then rests on clocks. Every power cut costs T, and (b) still fails for a restart that comes later than T |
| A majority that has rebooted waits for an operator's word that no folder was left behind | (a), and so every recovery from a power cut |
| The same, but only if the machine's identity has changed | Nothing, if identities can be trusted. Cloned machines and containers share theirs, or change them at each start. And the write is still lost if the word was wrong, which is S24 |
| Slurm or Kubernetes says that the nodes ran nowhere else | Nothing, where there is such a witness. It is not built |

**Go on if four of five are sure.** A fork would then take four folders left behind, and we already go on from two backups that agree. It is one more clause in `Turnout::is_quorum`, with which the coordinator's tests
passed, the one for nine killed nodes in its old form. It would spare every cluster of five or more that wait. It was not kept, since it leaves S24 open at that size.

**Allow for one old disk besides any number of empty ones.** Then three voters could not go on after a power cut with one disk replaced,
which is far commoner than what it guards against: an old disk, an empty one, and a third voter that had been declared dead before. The model shows that
fork, and the rule about rivals stops it when a good node appears.

**Found only with `--found`.** The cleanest, but every documented way to start a cluster would have broken. A new key cannot belong to
any cluster, so only a used one needs the flag. A key that was made by hand is marked in `~/.upwell/keys`, and not in the user's file. If that
folder is lost with the disk, nothing is left that differs from a first start. The address is printed only once the cluster is on the disk and the key is marked.

**Stop both of two rivals.** A stray pair of backups could then stop a healthy cluster. If only one side recovered at the fork, it is the
stale one for certain. If both did, the one with fewer members, and then the lower version, stops.

## What we got wrong

- A new node looks emptied until it has written something, and the leader seats it in the very view that admits it. A power cut just then left a
  founder and an "empty" disk, waiting for an operator. A node now writes a record as it asks to join, if the leader has never heard of it.
  At first it also waited for that sync. That changed the order of joining, and two tests of scale turned out to pass only for some orders (102 messages for a limit of 100). It no longer waits, so
  a power cut within those milliseconds, as one of the first nodes joins, still needs `upwell resume`. So does one just before.
- An emptied voter learns the state from the others, and writes it down. After a second restart it would have passed for a good disk, so the record says how it began.
- A voter wrote a change down only if it had been asked to accept it. One that heard of it as news, the other two having been quicker, did not. With their disks bad, the good machine then lacked the
  last view, and the coordinator's tests found two with one version. It now writes that too.
- A new script gave up after 30 s of a wait that an older one sat out. It now waits too, and says for what.
- A node without a seat used to take any state of its history, and so overwrote the later version that it remembered.

## Evidence

`cargo test -p upwell-model --test succession -- --nocapture` searches changes of membership with backups, empty disks and moved folders. Taking away any of the first three
rules gives a fork, and two tests show the limits. `coordinator/tests/cluster/old_disks.rs` has the other rules. The random faults of the coordinator and of the simulator
now have an operator, who acts only when a council of two awaits one empty disk, or a listed machine has never been started.
