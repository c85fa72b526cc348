# A sick machine costs only its own work

**Problem.** A save waits for every copy, and a copy was evicted only after a second without progress. So a machine with a slow disk or link left the two that kept a copy there
with 1 to 5% of their rate, for as long as it lasted, and a frozen one stopped them for a second. A stress test of six machines showed it, and `benchmarks.envelope` now does.

## Why not save on a majority

Then nobody waits for the slowest copy, and nothing need be detected. But a group can then go on only while a majority lives, and now any one copy is enough.
This is the chance that fifty random deaths among 2,000 leave some disjoint group unable to go on without risking saved data. It is arithmetic (hypergeometric): the design was not built.

| Copies | Saved on a majority | Saved on all |
|---|---|---|
| 3 | 70% | 1.0% |
| 4 | 83%, or 2.9% if two of four may recover what three saved | 0.017% |
| 5 | 5.5% | |
| 9 | 0.021% | |

It takes nine copies to be as safe as four are. So saved still means on every current copy, and a copy is dropped only by a committed change.
The model checker shows the shortcut failing: a primary that stops waiting before the commit loses a record (`DemotesBeforeTheCommit`).

## A slow backup is replaced

Each primary times one entry at a time on its way to the copies (`copies/primary/laggards.rs`). It compares, and has no idea of what is fast.

| Rule | Why |
|---|---|
| A backup is *late* if it takes twice as long as both the primary and the quickest backup, and 3 ms more | A sick primary blames nobody, nor does one whose backups are all slow |
| It must be late for a tenth of the time, for 2.4 s, and four times as much as the best backup | On noisy machines all are late by turns |
| A backup that answers at once and only syncs late must be late for half the time, or for 30 s | See the first wrong guess below |
| The leader wants two primaries to say so, or one for five more seconds | The fault may be that primary's own link |
| At most one machine in 32 counts as slow, or two in a small cluster. One that is ten times slower than the rest, and three times as far behind as the mildest, takes its place | It bounds the copying, whatever the noise. Every node sees the count in the view, so nobody asks in vain |
| The slow copy stays for half a second beside its replacement | A small shard is never a copy short, and a large one does not wait for its copying |
| The node itself asks to be trusted again, after a minute, if its own saves are quick. The minute doubles with each relapse | They pass through the same disk and link. A plain timeout would bring the copies back to a machine that is still sick |
| One that is under ten times slower is not called slow during a repair, and then stays so for ten minutes | See the run on real machines below |

The mark is in the view, so it outlasts the leader, and `upwell status` can show it. A slow machine keeps a copy that no other could hold as safely: the third of three machines,
the only steady one, or the only one in a second rack. Leaving it as a learner for good would be quicker, but would turn one slower disk into two copies for months.

## A silent backup is demoted

A backup that does not answer within 130 ms, while the others do, is made a learner. It keeps its bytes, so a false alarm costs two views and no copying. If it stays silent it is evicted as before.
The wait is for an *answer*, not for a sync, since healthy disks stall for that long all the time. It is three times the longest silence that has lately ended in an answer, if that is more.

A shard with three copies in place of four is lost to fifty deaths with a chance of 0.0015%. If a tenth of 2,000 were so at any moment, that would be 0.3%, against 0.017%. So demotions are rationed
for the whole cluster: one machine in ten seconds, with a burst as large as the number that may be slow, which is 62 of 2,000. Every node counts them in the views, so an empty ration also spares the leader the asking.
**On a cluster so noisy that false alarms use it up, a freeze costs a second, as it did.**

**If it is the leader,** nothing can be committed. So a request about the leader goes to every voter. Each pings it, gives it 40 ms, votes for another, and keeps the request for the winner.
A new leader used to accuse the old one at once, which would have turned a pause of 0.8 s into a death. The accusation now counts from when that was last heard.
A leader that is busy with fifty deaths would look silent too, and so would each successor. So a voter does this only after a failure timeout without a view, and once in thirty seconds. That cascade was reasoned, not seen.

## Figures

*Simulated*, with six nodes, in both kinds of durability, the sick one a voter or the leader (`cargo test -p upwell-sim --test hard_cases sickness -- --nocapture`):

| | |
|---|---|
| Syncs of 20 or 400 ms, round trips of 40 or 400, a loss of 3 or 30%, pauses of 300 or 900 ms in every second | Every other node has over 90% of its rate from the fifth second, and nobody is declared dead |
| A freeze: the longest wait of any other node | 135 ms, or 175 if it led |
| Every disk slow, every link slow, every link lossy, for a minute | No copy moves. 0, 0 and 8 views |

*Simulated*, 20 of 2,000 disks with syncs of 40 ms, the leader's among them (`upwell-scale slow-disks --nodes 2000 --slow 20 --cores 6 --actors 1 --rate 0 --undeclared --share-memory`):

| Second | 1 to 3 | 4 | 5 | 6 and 7 |
|---|---|---|---|---|
| Healthy nodes below half of their rate | 60 | 54 | 48 | 0 |
| Views | 0 | 4 | 3 | 0 |
| The most messages of coordination at any node | 32 | 179 | 216 | 32 |

*Measured*, by `python -m benchmarks.envelope` on a host with a load of 67 to 97, one run each. This is the neighbours' rate from the fifth second. The control gave 121%, so the noise is about a fifth.

| Row | Rate | |
|---|---|---|
| `slow-disk:100`, `:10` | 122%, 125% | 2 to 15% in the first three seconds |
| `slow-link:40`, `:400` | 139%, 109% | |
| `stutter:300`, `:900` | 93%, 93% | |
| `lossy-link:10` | **84%** | It was named, and its copies had left within four seconds |
| `lossy-link:2` | **80%** | It was never called slow |
| `lossy-link:30` | **56%** | Nor was this. It was declared dead, rejoined, and held up saves as a learner that was about to be proven |

In `freeze` the shards had demoted the backup 15 to 18 ms after asking. But the worst wait of a run was 0.49 to 0.83 s, and 0.48 to 1.1 s with no freeze, so that host could not show the 250 ms.

*Measured*, on 16 busy virtual machines of eight nodes, through deaths and a partition, with none made sick (`benchmarks.full_size`, one run): every answer was right, and no living node was declared dead.
But nodes were called slow 31 times in four minutes, and shards were short of copies 139 times, against 81 in a run before. All but one of the 31 were on three machines, which really were three to seven times slower than the rest.
The fault was that they came and went. A machine that took 108 ms where others took 43, in the middle of a repair, displaced one that had taken 24 where others took 7, since we compared times and not ratios.
And four nodes that cleared themselves after a minute were slow again within another. The rules for mild cases answer both. They have not been run on real machines.

## Wrong guesses

- **That a tenth of the time is a safe threshold for any lateness.** On a host with a load of 60 to 100, eight of thirteen runs had a healthy node called slow, always for its disk or its large values:
  its own thread answered at once, and a sync took 7 to 600 ms where the others' took 1 to 70. A plain loop device was enough. Yet a link that loses 2% of its packets costs no more time than that noise.
  The cause tells them apart where the share cannot.
- **That the cause could be asked of suspects only.** Then the other backup's lateness has no cause to compare with, and on a noisy cluster every backup is a suspect, at a message for each save. A backup is now asked only once it is late.
- **That only syncs need timing.** With `memory` durability a submission waits for the mirror, and the sync is over by the time that anybody asks for it. A slow link went unseen.
- **That three periods of a second take three seconds.** With saves of 400 ms they take 3.6, and a leader on such a link missed the five seconds.

## What is left

- A link that is only narrow is not found, unless its blobs travel with the log. Larger ones are not timed.
- A learner that is about to be proven holds up saves, but is neither timed nor demoted. And a node that starts again no longer counts as slow.
- A slow node is still given work, and keeps its seat.
- A machine whose disk hangs while its node answers holds up its neighbours for a second.
- An idle slow node has no evidence, so it is tried again after 1, 2, 4 and up to 64 minutes, at three seconds each time.

## The main job's stall through a death

It had been 3.3 s, and once 9.5. Six runs before this change (`benchmarks.training --nodes 4 --cpus 2 --seconds 20 --kill any`, load 56 to 77) stalled for 1.2 to 6.9 s. In the three whose logs were read, the verdict, the promotion
and the sending on of the jobs took 80 to 130 ms together. The rest was the replay of a simulator: 48 calls in 1.3 s, 137 in 1.7 s, and in the worst run 569 in 7.0 s. An actor with under ten calls to replay took 0.4 to 0.6 s.
So that stall is the age of the last checkpoint, and no failure detector can shorten it.

## A full link passed for a slow one

On links of 50 Mbit/s, flow control's own queue made one backup take 9 to 59 ms where the others took 2 to 23. Its copies were moved, which filled more links, in five runs of six of `tests/deployment/test_full_network.py`.
Asking 30 s of evidence for a link that is under 20 ms, or under ten times slower, left one in six. A bound of 40 ms left none, but missed the simulator's link of 20 ms. So a primary also holds its complaint while its own
pieces wait an eighth as long. It would be surer for the backup to say that its link is full, which takes a new message.
