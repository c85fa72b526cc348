# Fewer round trips, with the same copies

**Problem.** Loopback hides what a program waits for between machines. Behind proxies that make a round trip take 20 ms, a call to
another node cost over three round trips, and so did reading a finished value of eight bytes whose ref had come in a result. A value
of 200 kB added two to six more, and flow control had made that worse, since a reader now asked for a first piece and then for the rest.

```sh
.venv/bin/python -m benchmarks.round_trips [--nodes 9]
```

Measured, as medians of 15, on a machine with a load of over 100. *Off* is the same commit with the three changes below switched off
(`MAX_ENCLOSURE_BYTES` and `MAX_PUSH_BYTES` at 0, and a long `SLOW_SAVE`). The fractions are the work itself. With nine nodes, the far ones keep no
copies for the caller's.

| Round trips | Four nodes: off | On | Nine nodes: off | On |
|---|---|---|---|---|
| Task here | 1.1 | 1.2 | 1.1 | 1.2 |
| Task elsewhere | 3.3 | 2.3 | 3.2 | 2.4 |
| Call elsewhere | 3.2 | 2.3 | 3.3 | 2.4 |
| The same, 200 kB argument | 6.6 | 3.7 | 8.9 | 3.5 |
| The same, 200 kB reply | 8.9 | 3.8 | 8.9 | 3.4 |
| New actor elsewhere, and a call | 4.4 | 3.3 | 4.5 | 3.3 |
| Put of 1 MB | 4.5 | 2.4 | 4.6 | 2.4 |
| Link of a chain here | 1.1 | 1.1 | 1.1 | 1.1 |
| The same, 200 kB | 3.6 | 2.5 | 3.5 | 2.5 |
| Link of a chain that hops | 3.3 | 2.3 | 3.3 | 2.3 |
| Parent elsewhere, then each of 20 children | 72.5 | 5.6 | 72.7 | 5.6 |

## A letter travels during its save

A letter cost one and a half round trips: one for its save, and a half for its journey. A call is two letters. The reply was
already shown without waiting for the reader's own save, so there was nothing to gain there.

- *Act on the letter before it is saved.* One and a half round trips for the whole call, but an actor might then apply a call that its
  caller's shard has lost, and a driver would send it again. Every receiver would need to undo or to deduplicate, which is what
  [letters](letters-between-shards.md) exist to avoid. Not built.
- *Count the receiver as one of the copies.* A promoted backup would then have to ask every shard what it had been sent. Not built.
- *Tell the reader of the save directly*, as Paxos acceptors may tell their learners. **Chosen.** The letter leaves once it is on the
  primary's own disk, with the names of the followers that saves wait for. Each of those *witnesses* sends the reader an attestation
  when it sends the primary its receipt. The rule for *saved* is the same, and only who applies it is new.

The mailer still sends every letter as before, and the reader takes whichever comes first. So the shortcut has no retries, and whatever it
loses costs half a round trip.

**One rule had to change.** A reader may know of a save that the primary never hears of. A learner that had caught up with the
primary's own mark could be proven, then promoted, and lack a record that another shard had acted on. It must now have all that witnesses
were called for. `no_learner_is_proven_without_what_a_reader_has_heard_of_from_witnesses` fails without that. The simulator catches
a reader that does not wait for witnesses, and a witness that speaks too soon, each within 100 seeds (`plant_bugs.py`). The exhaustive
model of replication does not have witnesses yet.

**It is rationed**, since it adds three packets to a mail, and connections from a shard's copies to its readers. It is used only where saves
take over 1.5 ms, for mail of up to 4 kB, 500 times a second, and to at most sixteen readers. At first a second letter within a second made a
reader regular (`9524ea6`). On 64 simulated nodes the median node's peers then rose from 26 to 38 under the main job. With six mails and no
pause of 250 ms (`e5745f8`) they are 29, and the gain is the same.

## Small values travel with their refs

A letter now encloses the finished values of up to 1 kB among all that it mentions, up to 16 kB in all. They hold no refs themselves, so
the letter's holds do not change.

## Blobs that fit the window are pushed

- *Raise the limit for inline values to 256 kB.* That would cost no round trip at all. But inline values stay in the tables and their
  snapshots and never spill to disk, each letter that needs one carries it again, and they escape [flow control](flow-control.md). Not built.
- *Append the record at once, and have each copy hold it back until the blob has come.* One round trip fewer than now, but every later
  save of that shard would wait for the blob and its file, which is [what blobs are beside the log to avoid](blobs-beside-the-log.md). Not built.
- *Push.* **Chosen.** The primary sends the whole blob in one piece, if it fits in its window and takes nobody's turn. If not, or if the
  piece is not there in 250 ms, the blob is pulled as before.

Backups are sure to want a blob, but the reader of a letter may only pass its ref on. So a node is pushed blobs only after it has asked for
one, and then sixteen at most until it asks again. Only a blob's first reader is pushed it, so a popular one still spreads by relays.

A push heeds the sender's window and not the reader's. Many nodes can therefore each send one reader a window's worth at once. That case has not
been measured. A put of 1 MB is pushed only once the window has grown that far, so on a long path the first ten or so cost what they did.
With only three to warm up, its median was 2.4 in two runs, and 4.7 and 4.9 in two others.

## What it costs the main job

Simulated, with pushes and letters in advance switched off or on. Small values were enclosed in both columns.

```sh
upwell-scale steady --rate 0 --rewards --learner --copies 3 --cores 8 --actors 6 --undeclared \
  --round-trip-us 2800 --sync-us 900 --packet-us 40 --nodes 8 --seconds 8   # or --nodes 64 --seconds 3
```

| | Off | On |
|---|---|---|
| 8 nodes: tasks a second | 3,920 | 3,917 |
| p99 of tasks; of steps, ms | 12.5; 12.2 | 10.2; 12.2 |
| Packets a second, median node | 8,044 | 8,009 |
| 64 nodes: tasks a second | 31,164 | 31,202 |
| p99 of tasks; of steps, ms | 13.2; 12.4 | 10.9; 12.4 |

So the job's throughput neither gains nor pays, since nearly all of its steps wait for a save on their own node. On links capped at 30 to 300 Mbit/s
its rate moved by about 1% at most (at `76ff3ad`).

On one machine, where there is no round trip to save, the quietest runs show no cost, and noisier ones leave a small one open. These are measured, with all three changes off and on in turn,
as medians with their ranges. The first row ran on a busy machine with a shared disk. In the second, the host took up to a fifth of the CPU time,
and utilisation followed that.

| Utilisation | Off | On |
|---|---|---|
| 8 cores, nine runs each (`--cpus 2`, seeds 0 to 2) | 59.3% (55.2 to 61.9) | 57.6% (48.2 to 61.3) |
| 32 cores, five runs each (seed 0) | 42.3% (20.2 to 56.5) | 39.5% (31.2 to 53.3) |
| 8 cores, once the machine was quieter, four runs of 5 s each (seed 0) | 61.1% (60.4 to 62.6) | 61.7% (59.2 to 62.2) |

```sh
.venv/bin/python -m benchmarks.training --nodes 4 --seconds 6 [--cpus 2] --seed 0
```

Each difference is far inside its range, but the first two point the same way. If that is real, the suspect is that a slow disk makes saves pass `SLOW_SAVE`, so that letters go in
advance on loopback too. A threshold on the network's part of a save would not do that.

## A chain that hops

A link cost two round trips: its result went to its owner, and the next task left only once the owner had saved that.

- *Have the maker send its result straight to the next task's node.* That would cost one. But only the owner knows whether it has given the task
  up, and the maker would have to be told of readers that come later. Not built.
- *Move the task early, and forward the value.* **Chosen** (`6268d0b`). A task that may run on only one node goes there at once, and asks its owner for what it
  lacks. The owner could already show a driver a small result from another shard without saving it, so it may tell a shard too. It does that in a plain
  message, and the letter still follows. So a link costs a round trip and a half.

Only values of up to 1 kB that hold no refs are forwarded, since a ref needs the hold that comes with its letter. Any shard that has asked for one gains.

Among eight nodes the chain still took 2.2. Each wrote to the owner only every 370 ms, which was too seldom for letters to go in advance. The pause that
ends that is now 64 saves, if that is more than 250 ms.

A reader's credit for pushes is now renewed each time that it has read eight. Before, every seventeenth call with 200 kB took 93 ms in place of 47.

## What is left

- **[A blob now travels with its record](attachments.md)**, if it fits in the link's window. The first six or seven puts of 1 MB on a path of 20 ms still take
  seven to fifteen round trips each, while the window grows.
- **A chain of actors' calls that hops costs two a link**, and so does one of tasks that could run anywhere. A call waits for its arguments in its caller's shard,
  which keeps the caller's order.
- **A result with refs inside waits for its reader's save** too, which is one more. Only a driver needs that, since a worker dies with its node.
