# Failure detection: neighbours suspect, the leader decides

**Problem.** Heartbeats to the leader cost it in proportion to the cluster. But if any watcher's word is enough, one
broken link kills a healthy node, which restarts, rejoins and is killed again.

**Choice.** Each node beats to two neighbours on a hashed ring, four times a second, and reports a second of silence
or a refused connection. The leader pings the suspect, and declares it dead after 600 ms or its own refusal. It waits longer
[when the living are slow too](#slow-is-not-dead).

- Joining needs a round trip with the leader too, so a node that was declared dead stays out until the fault heals.
- A beat says whether the other side's beats are arriving, or a node that can send but not hear would live for ever.
- The leader also pings a dead node's neighbours, since they may have died with it and now have no watcher.
- All timers run on a clock that moves at most 300 ms between two calls, so a paused observer accuses nobody.
- Every message carries the sender's version. News goes down a tree, and whoever finds itself behind pulls.

**Figures** (simulated, messages under 1 ms, CPU free), from `cargo test -p upwell-coordinator -- --nocapture`:

| | |
|---|---|
| A killed node is out of the view, leader or not, with no other traffic | 150 to 235 ms |
| A silent one | 1.5 s, or 1.9 s if it led |
| 43 of 300 nodes go silent together | 4 views |

[crowds](crowds.md) has the figures for 2,000 nodes, and [sick machines](sick-machines.md) what is done about a backup that is slow, or not yet known to be dead.

## A leader that starts again at once

A node that is fenced starts its next incarnation in the same process, and keeps listening, so nothing is refused. If it was the leader, the
other voters waited for its silence while it knocked at their doors. After several nodes had paused, which looks like congestion, that took up to
10 s. Storms aimed at the voters found it (`voter_restarts.rs`, seed 224). Now a message from the leader's address, by another incarnation that
knows the present council, counts as a refusal. Simulated, a leader of three that restarts is a member again after 25 ms, not 1,305 ms
(`cargo test -p upwell-coordinator starts_again_at_once -- --nocapture`). Of 24,000 storms, 13 took over 3 s to settle before, and 3 after.

We first required 10 s of every storm. Seed 14862 took 13 s: a bare majority was left, with much patience earned, and its first election failed.
That is the price described below, so the test requires the 20 s that it states.

## Slow is not dead

**The problem.** A [first remedy](congestion.md) had the leader wait longer once eight nodes had answered late. It learnt only from nodes that
were already suspects, a new leader forgot it all, and it did nothing for a small cluster, for one slow machine, for elections or for backups.

**What we do.** Each beat echoes the neighbour's last, so both ends know their round trip without another message. Two slow ones in a row are
reported to the leader, who passes them to the other voters. Every wait for a node is then longer by six times its round trip beyond 100 ms: the
neighbour's before it suspects, the leader's before a verdict, a voter's before an election, and the leader's before it replaces a backup. That
fades within 30 s. On a healthy network nothing is reported, and the figures above stand.

Congestion can also come faster than news of it. For that there are two comparisons with others:

- The leader pings the voters along with each suspect. No silence convicts until most of them have answered, and their delay counts as the suspect's.
  A verdict needs those voters anyway, so this delays no real one.
- A primary whose backups have all stalled waits five times as long before it asks to replace any.

A backup was also evicted after a minute over one blob, which a gigabyte takes at 100 Mbit/s. It now stays for as long as pieces keep coming.

**What failed.** Giving every voter the same longer wait left a cluster with round trips of 6 s leaderless for good. All stood within 150 ms of
each other, long before any could hear of the rest, and split the vote each time. The seats now spread out over the longer wait.

We considered slowing the coordinator's whole clock instead, since every timer runs on it. That would also have slowed a congested node's
beats, and so made its healthy neighbours suspect it.

**The price.** For 30 s after its link was slow, a node's silent death takes longer to find: up to 20 s for each wait, which an operator can
[change](../docs/operating.md#slow-machines-and-timeouts). A crash is still found at once. One machine whose link alone fills within a second, with queues of
seconds, looks just like one that is cut off, and is treated so.

`crates/coordinator/tests/cluster/congestion.rs` fills every link at once, with round trips of up to 11 s, and nobody dies.

## A large cluster always has slow nodes

**The problem.** Eight slow nodes earned every node their grace. By the logs of a calm run on 2,000 nodes, the eighth slowest round trip was 280 to 1,360 ms throughout, so a verdict would have taken 2.7 to 9 s. The five hundredth was under 140.

**The usual 1.6 s would be wrong there too.** Living nodes were silent for a second or more in about fifteen incidents, and for 2.5 s at the longest. Five of those machines had shown no slowness before: their disks hung, or the hypervisor paused them.

**What we do.** Eight slow nodes still lengthen a verdict or an election, but by one failure timeout at most. It takes a quarter of all nodes to show congestion, which earns the whole grace. A node's own slowness counts in full, as before,
and so does anyone's before an eviction, which no recovery waits for. So on such machines a verdict should take 2.7 to 3.2 s, and **a stall of 4 s is out of reach without burying the living.**

## A neighbour is not a suspect

**The problem.** On 60 machines of eight nodes, at full load, nine living nodes were declared dead within three seconds of twelve real deaths, and seven
in another run just after a partition began (`benchmarks.full_size`). Sixteen machines had shown none. The verdicts came in a chain, over five views.

When a suspect stays silent the leader also asks after its two neighbours, since nobody may be left to report them. Those were given the same 600 ms as a
suspect, though a suspect has already been silent for a second. The leader has no connection to them, and at that moment every node that has lost a
backup is connecting to it. Handshakes ran on a thread of ordinary priority, which had waited for a core nine times as long as it had run. Each neighbour
that missed the 600 ms had its own neighbours asked in turn. We inferred this from the times and the code, as the leader did not log its cases.

**The first cure** gave a node that nobody has reported the whole timeout, 1.6 s, and made the thread that shakes hands as urgent as the node's own. To try it
cheaply we crowded 448 nodes onto sixteen machines (`--nodes-each 28 --simulators-each 5.7`). The old code had 120 false deaths there, and the new had none.

It was not enough. In the next run, with `upwell list` running beside the leader, there were 24, and by then the leader logged its cases. Nodes either answered
within 90 ms or not at all, and for two seconds the silent ones were neighbours of neighbours, to which it had no connection. Each silent one had its own neighbours
asked, six deep.

**The second cure** gave such a node 5.4 s, and put the handshakes that a node has itself begun ahead of its callers'. It failed [at 2,000 nodes](full-size-runs.md). The fifty
real deaths were all found through their neighbours' reports. But the leader's new connections stalled for longer than 5.4 s, and before the partition it had convicted 287 nodes
that nobody had reported, in waves six seconds apart. A longer timeout was the wrong kind of answer, twice.

**What we do.** The leader's word alone convicts no dead node's neighbour. It still asks, since a refusal proves a crash at once, but after three timeouts it lets the matter drop.
That costs little: once a node is buried the ring closes, and a dead neighbour is reported by its new one. Only a node that is to have a seat is still convicted by silence
alone. This has run on 128 nodes, and not on 2,000.

**What is left.** The leader's machine counted 287,000 overflows of a listening queue. That node also served the drivers, to which every node had just sent a result. A dial is given up after
2 s and made again within 100 ms, so we suspect that the leader spent its time on handshakes that their callers had already abandoned. Waiting longer once TCP has connected,
backing off, and keeping the leader off a node that has drivers are all untried. In the partition it convicted 202 nodes that had been reported, about as many as were cut off.
