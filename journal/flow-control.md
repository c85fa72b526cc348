# Large values move in pieces, under flow control

**The problem.** [On a full network](congestion.md) the main job stopped. A blob was queued whole, behind every other for that
peer, in a queue without a bound. Checkpoints that nobody awaited stood in front of samples that the learner did. Saves and
heartbeats shared the machine's queue with all of it. A blob that was slow was asked for again after 250 ms and sent twice, and
a connection that stalled for 3 s was dropped with all that it had carried.

## The design

A source *offers* a blob, and the reader *reads* it piece by piece. The code is in `crates/node/src/transfer`, so both simulators run it.

- **Two windows a node**, one for each direction, each shared by all peers. A read needs room in the reader's, and its piece in the
  source's. The first bounds what many sources can send to one link, and the second what many readers can draw from one. Nodes of
  one machine have a further pair between them, so that loopback's speed is not taken for the link's.
- **A window follows delay.** It grows while a piece takes under 10 ms (5 ms in the background), and shrinks in proportion when
  two in a row take more, between 48 KB and 32 MB. A piece is a quarter of the window, between 16 KB and 1 MB. So a message can
  still wait behind pieces, but for about 10 ms and not for seconds.
- **Three purposes:** awaited, repair and checkpoint. The last two keep a tenth each, reckoned over about a second. A blob is
  promoted, all the way to its source, when somebody begins to wait for it.
- **Timers only ask.** A read that has been out for 250 ms is asked after, and is made again only if its source declines it. Letters
  likewise: the sender asks whether they have come, and repeats them from the gap that the answer reports. The log already did so.
- **A download resumes**, from any source that has the same *edition* of the bytes. A rebuilt value is equal, but its pickle may not
  be, so it has a new edition and the download starts again. So does a blob that a node finds on its disk.
- **Relays pass on each piece as it comes.** A blob enters each machine once. One that is larger than the primary's window goes along
  a chain of the backups, and readers start from the chain's end.
- **TCP's own limits** are longer by eight of the round trips that it has measured, so a slow connection is not reset.

**Weighed on paper, and not built.** A fixed 32 KB on each socket stopped the evictions in an earlier trial, but would throttle a
fast link. A window at the sender alone lets a thousand senders each have their least window on one receiver's link. Priority marks on
packets need the switches' help. Acknowledging pieces by message would need its own recovery from loss, while a byte on the piece's own
connection either comes or the connection breaks.

## What it gives

*Simulated*, one run each, before checkpoints were paced, so this is flow control alone (`605e81e` against `742d8c3`, whose TCP slowed down at a
queue of 50 ms, or 1.5 s in the third row). The command is `upwell-scale steady --cores 1 --rate 0 --rewards --learner --copies 3`, with:

| | Episodes | Updates | Links' queues, p99 |
|---|---|---|---|
| `--nodes 4 --seconds 40 --link-mbit 100` (198 episodes and 56 updates with no cap) | 96 → 191 | 2 → 21 | 66 → 8 ms |
| The same at 40 Mbit/s | 29 → 185 | 1 → 8 | 79 → 11 ms |
| `--nodes 16 --nodes-each 2 --actors 8 --seconds 55 --link-mbit 30` (1,204 and 74) | 1 → 907 | 0 → 3 | 1,983 → 25 ms |
| `--nodes 128 --nodes-each 8 --seconds 20 --link-mbit 300` (3,627 and 18) | 782 → 2,002 | 0 → 3 | 53 → 12 ms |

*Measured* on real nodes in network namespaces, with checkpoints paced too: the declared main job for 30 s, three runs each, several at once on
a 32-core machine that ran nothing else. They were made with the rig that `python -m benchmarks.narrow training` is modelled on, before
awaited bursts had the whole link. Every run ended right, and no living node was declared dead.

| | Utilisation, % | Updates | Longest stall after a death | Bytes sent twice |
|---|---|---|---|---|
| 4 machines, no cap | 72, 71, 72 | 37, 56, 59 | | 0 |
| 4 machines, 100 Mbit/s | 72, 71, 72 | 22, 30, 29 | 9.9, 8.3, 8.9 s | 0 |
| 8 machines of 2 nodes, 30 Mbit/s, 1.5 s of queue | 77, 76, 71 | 6, 6, 6 | 9.2, 14.9, 14.7 s | 0, or 0.03% with a death |

An update waits for 5.5 MB of weights to leave the learner's machine, which takes 0.46 s at 100 Mbit/s, and the driver then rests for 0.5 s.
So a little over half of the uncapped updates is the most that any protocol could keep there, and we are on either side of half.
On four cores of a busy machine, a later undeclared run kept 28 of 61. The last runs kept 31 of 61, declared and undeclared alike, and
a death stalled them for 8.8 and 7.2 s.

## What it costs with no cap

*Measured* on the same quiet machine, on four loopback nodes, three runs taken in turn, without link-time optimisation. The last three rows are
`python -m benchmarks.shapes --nodes 4`. The first two put 10 MB and read it on every node, with `memory` durability.

| Per second | Before (`a673290`) | First version | With the chain only on slow links, and urgent threads |
|---|---|---|---|
| Broadcasts | 52.7, 48.6, 54.8 | 35.2, 37.9, 35.9 | 51.7, 50.4, 51.6 |
| The same beside 40 spinning processes | 35.2, 33.3, 37.1 | 19.2, 22.6, 21.4 | 35.6, 35.3, 33.2 |
| Arguments of 100 KB | 2,072, 1,748, 1,758 | | 1,715, 1,823, 1,649 |
| 1 MB | 415, 360, 383 | | 382, 387, 337 |
| 10 MB | 47, 44, 48 | | 46, 45, 43 |

The medians are 0 to 4% lower, which is within the spread of the runs. It has not been measured between real machines.

## Wrong guesses, and what failed

- **The first version chained every blob over 4 MB**, and lost a quarter of the broadcast rate. We suspected the window, but holding it at 30 MB
  changed nothing, and neither did smaller pieces by much. Turning the chain off gave it all back. With the chain, the one other reader was referred to a
  backup and so kept the blob for five seconds, as if it were popular. That is the likely cost, but the two were mended together and not measured apart.
- **We took the [pacing of old blobs](failures-of-scale.md) for dead code.** It had also protected the disk. Without it a put of 10 MB took 0.7 s during a
  repair (*simulated*: `upwell-scale disaster --nodes 60 --deaths 2 --stored-mb 4000 --chains 0 --actors 2 --keep-none`). Now only 16 MB of repairs are being
  written at once. That changed nothing until a second bug was found: a promoted backup offered its blobs as awaited. With both mended it takes 115 to 133 ms.
- **Jitter passed for a queue.** With round trips of 8 to 24 ms the window stayed at its least and used 2% of the link, which the fault simulator found as a
  repair that never ended. On long paths the allowed delay now includes the jitter, up to 16 ms. Without that bound, a queue at 10 Mbit/s grew from 223 to 343 ms at worst.
- **A latecomer takes its neighbours' queue for the length of its path.** When eight nodes start at once on one link that is then never idle, the last gets
  about 65% of it and the others 5% each (*simulated*, in `transfer/tests.rs`). Letting the window run dry once a second left the others 4%, and made a burst
  of 100 ms on long paths. Cutting it by 30% now and then gave them 6%. Neither was kept. One idle moment cures it.

## What is left

Only blobs are under flow control. Letters and the log have fixed windows, of 16 MB and 2 MB a peer, so a flood of values under 32 KB can still fill a
queue, and so can a driver on another machine. A round trip that jumps past 3 s at once still resets a connection, though little is then lost.
