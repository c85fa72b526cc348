# The runs on 128, 512 and 2,000 nodes with images

The aim is a training run of 40,000 simulator actors on 2,000 nodes that goes on through fifty deaths. **It has not been shown.** At that size the cluster
outlived every fault, but the driver never got past launching the job, so no answer was checked. On 128 and 512 nodes every answer was right, with the misses below.

Every figure is measured, one run each, on virtual machines of eight cores, with eight nodes on each and `disk` durability. Their traffic goes through tunnels on
their own cores, and their speed varies by the hour. [benchmarks/full_size](../benchmarks/full_size/README.md) repeats the run on any list of hosts, and
`benchmarks/results/full_size` has the reports. [The climb](first-climb.md) has earlier runs.

## The main job

`python -m benchmarks.full_size up ordinary` has twenty simulators share each core. First a fortieth of the nodes freeze, each on another machine, and then a rack freezes. Then a tenth of the machines
are cut off for 30 s. Where a cell has three figures, they are for these three faults. Each run had other machines.

| | Target | 128 nodes, `17b31287` | 512 nodes, about `6cbf1b4c` | 2,000 nodes, about `98786a74` |
|---|---|---|---|---|
| Nodes that were struck | | 4; 8; 16 | 13; 16; 56 | 50; 56; 200 |
| The leader was among the first | Yes | Yes | Yes | **No**, but the drivers' node was |
| Every answer was right | Yes | Yes | Yes | **Not known** |
| Living nodes declared dead | 0 | 0 | 0 | **1** |
| Useful utilisation, before any fault | 60% | **28%** | **26%** | |
| Simulators with a checkpoint after 54 s, of the eighth looked at | All | **99.7%** | **94%** | |
| Work lost, s | 1 for a death | 0.2; 0.8; 4.6 | 0; 0; 3.4 | |
| Stall of a simulator at p99, s | | 6.1; 11; 30 | 7.1; 5.7; 13 | |
| Longest stall, s | 5 | **Over 18** | **Over 18** | |
| Rate after all faults, with 91 and 94% of the cores | 85% | 92% | 101% | |
| Chains 5,000 deep are back, s after the deaths are known | 10 | 6.5 | 5.4 | |
| Submissions of cut-off drivers; dropped | None | 248; 0 | 826; 0 | |
| Bare round trip under this load, p50 and p99, ms | | 22, 141 | | |

- Work lost and the later rate are measured against a time when first images were still being written, which flatters them. Both runs were a fifth faster once those were done.
- On 512 nodes a simulator that had to move was back in 6.6 s at the median, and within 12 s after the first deaths. The longest stalls were of [a few that had not moved](../docs/known-issues.md#work-can-wait-for-ever-or-for-you).
- On 2,000 nodes the deaths were known after 8 and 5 s, and the partition after 6 to 10. No shard lost all its copies. The median simulator's restore and replay then took 6.5 s, and 25 at p99.
  We stopped that run after 115 s, since [one section of forty had not begun](../docs/known-issues.md#work-can-wait-for-ever-or-for-you). The false death was on that section's machine, which was overloaded.
- With twenty simulators to a core, a step mostly waits for the other nineteen, so overheads mean little here. [Performance](first-comparison.md) has them for a job that fits.
- Ray was not run through this script.

## The rate

This is of about `8207c8a1`, on 2,000 nodes, whose network carried 1,450 Mbit/s for the median machine. Tasks on every node create tasks of 0.5 ms. Every answer was right.

| | Seconds | Done a second | Logged and placed by a scheduler | Overhead p50, p99, ms | Bare round trip |
|---|---|---|---|---|---|
| Declared | 60 | 1,501,000 | 88%, or 1.3 million a second | 126, 1,300 | 6.8, 35 |
| Ordinary code | 15 | 401,000, as offered | All | 18, 374 | 8.1, 28 |

The ordinary rate is 200 a second for each core, with the machines 72% busy. A machine of 64 such cores would so do 12,800 (extrapolated), where 750 are needed.
We did not look for the highest rate, nor run the skewed one.

The rest of the declared row's tasks ran inside their parents, as none now does. Sixteen such machines logged 89% of them at `7f24c47` too, with a p99 of 0.5 s.
**At about `8207c8a1` their p99 was 3.7 and 4.2 s**, in
runs taken in turn with those, and we have not found why.

## Later runs

The sections above are older than the first right run on 2,000 nodes. [The manual](../docs/scale.md) has that run's figures. This is what it leaves out.

- That run's report says that 9.4 million results were recomputed needlessly. The benchmark was counting first runs too. Once that was mended, 2,000 nodes recomputed 865, and none needlessly.
- It had a change to the scheduler that was later reverted, `4ae404c2`.
- The second run, at `39e5de70`, took the machines as they came, and its launch took 162 s for the first's 88. We had put a limit of 430 s on the whole command, by the first run's 334. It struck about 20 s into the check of the answers, after 228,859 episodes. The chains were right, and back in 10.8 s.
- **The rate of ordinary tasks has fallen,** from the 200 a second for each node above to under 30. A producer's thread calls `len` before its first `get`, so it does not count as [one that only waits](no-output-without-a-cut.md), and each submission takes a cut.
  To allow `len` would probably restore the figure. We did not, since it would move more programs under the open bug R804 for the sake of our own benchmark.
- In one profile of 5 s on one machine of sixteen, as the job began, page faults took 18% of all time, of which 12 were in workers and 4 in the writers of images. The tunnel took 6%.

## Questions for the next runs on 128 nodes

One machine has no network, and shares its disk and its kernel. So these need sixteen.

1. Does a section's herald keep up with 860 rollouts, now that it [goes first](favourites.md)? See the offers' p99, and the learner's updates.
2. Where does a stall's time go after each fault: to the verdict, the takeover, the placing or the restore? See `timeline`. Do slow heartbeats lengthen the verdict, as they cannot on one machine?
3. Do 750 logged tasks a second for each node hold, when each packet costs a tunnel's time too? Do tasks stay where they were made when the load is even, and is any node over twice the median when it is skewed? See `done`.

### The answers

One run of `up ordinary up lasting-rate` at `aded9bca`, on sixteen slow machines whose network carried 1,640 Mbit/s. [The manual](../docs/scale.md) has its figures, and `16-machines-running-ahead.jsonl` its report. Every answer was right, and no living node was declared dead.

1. **Better, and not cured.** Offers took 4.4 s at p99, where they had taken 9. The learner made 20 updates, through the faults too. Why the rest is slow was not traced.
2. **Recovery is the miss, and nearly all of it is the restore.** No slow heartbeat lengthened a verdict.

   | Seconds after the fault | Four nodes | A machine | Two machines are cut off |
   |---|---|---|---|
   | The deaths are known | 1.5 | 1.6 | 1.7 |
   | Their shards are rebuilt: the median; the last | 1.7; 3.1 | 1.9; 4.0 | 3.7; 4.6 |
   | A restore takes: the median; the longest | 5.4; 14 | 6.6; 16 | 8.5; 40 |
   | A simulator stalls: the median; p99 | 1.8; 13 | 2.2; 18 | 3.7; 30 |

   - Simulators were placed within a tenth of a second of the rebuilding, at first about one to a node. A restore still took roughly 4 s, and 55 ms for each step that it replayed. A quarter of them had no image yet.
   - The machine that had taken over sent at about its link's limit for seconds, to twenty readers and to three shards' new copies.
   - Cores were never idle, and the survivors' useful work fell to 67, 55 and 23%. After the partition each machine touched over 300 MB of new memory a second, which a hypervisor makes dear.
   - A shard with two of its three copies behind the partition saved nothing for 12 s, until a new copy was whole. It had a herald, which was back after 28 s. Each rollout of that section kept its worker until then.
   - Of the first 80 lost simulators, about a quarter were moved again between the eighth and the eighteenth second. The rule allowed that for a difference of two actors. Heralds and replay shards were moved too.
3. **The rate was 615 for each node,** with the machines 91% busy. Producers warned that they spent over half of their time on snapshots: with a backlog the reading thread was never at rest for the savepoint that begins its turns.
   A fifth of the tasks moved, and the busiest node ran 1.16 times as many as the median one. The skewed step had not ended after 85 s, and was given up.

**Changed since, and not timed.** No actor moves for 20 s after a death, nor for a gain of under an eighth, and none that many call. A takeover's replay of its log is urgent. [No straggler](favourites.md) is favoured beside a replay.

**Weighed, and not built.** A shard with no backup could send its large values as awaited ones, and not as repairs. But only repairs have a bound on what waits for the disk, and in a cluster of two copies every repair is of that kind.

## A second run on 128 nodes

Since `aded9bca`, snapshots are paced by processor time, no actor moves a second time in a recovery, a reading thread takes turns under a backlog,
and the throttle no longer holds a savepoint's writer (B5801, a hang). Do these shorten the stalls? Does the rate hold, even and skewed?
The stalls came of links, disks and new memory on separate machines, so this needs the same sixteen as before.

### The answers

One run of `up ordinary up lasting-rate skewed-lasting-rate` at `6b2f3825`, whose report is `16-machines-no-verdict.jsonl`. Its machines were others, and their network carried 2,850 Mbit/s for the earlier 1,640, so no gain below is surely the engine's.

**The main job has no verdict (B5950).** It ended with 17,848 episodes, and then the judge of its last section raised in `figures.tally`: `IndexError: index 10590 is out of bounds for axis 0 with size 854`.
So a sample of timing named simulator 12,296, of 2,560. Whether the answers were right is not known, and nor are the utilisation, the work lost and the stalls.

Tasks and actors append those samples of 32 bytes to one file for each machine, `trace.take` reads it, and the engine carries the pieces. **Bytes went wrong on that way, and we have not found where.**
A short or stray write would shift all later samples. So the engine is a suspect, above all its deferred appends, which `90984560` changed after the last right run. That is a guess: the files were not kept, and it has not been reproduced.
To look for it, keep each machine's `samples` and `taken` through freezes and a partition, and find the first sample that is out of range.

[The cause](bugs/B5950-records-are-cut-as-they-are-put-back.md) has since been found and fixed. It was not the deferred appends, but a recovery that put a record back without its first byte.

The chains, the cut-off drivers' 176 submissions and both rates were right, and no living node was declared dead.

1. **The stalls were not measured, and the restores that made them are no shorter.** A cell with three parts is for the three faults.

   | | `aded9bca` | `6b2f3825` |
   |---|---|---|
   | The deaths are known after, s | 1.5; 1.6; 1.7 | 1.7; 1.7; 2.0 |
   | The last shard is rebuilt after, s | 3.1; 4.0; 4.6 | 2.1; 2.1; 2.8 |
   | Restores that end before the next event | 98; 171; 443 | 81; 149; 341 |
   | The median restore takes, s | 5.4; 6.6; 8.5 | 5.7; 7.4; 8.2 |
   | The longest takes, s | 14; 16; 40 | 15; 28; 39 |
   | The longest that a shard saved nothing in the partition, s | 12 | 16 |
   | Sampled simulators with a checkpoint | 75% | 75% |
   | The median checkpoint's age, s | 21 | 10 |
   | Lost chains are back after, s | 25 | 12 |

   Takeovers were quicker, and restores fewer. One restore that ended after the last fault took 59 s.
2. **The rate of 750 for each node does not hold.** The skewed step now ends, which fits B5801 but does not prove it.

   | | Even, `aded9bca`, 40 s | Even, 30 s | Skewed, 30 s |
   |---|---|---|---|
   | Tasks a second for each node | 615 | 643 | 536 |
   | Overhead, which is mostly backlog: p50; p99, s | 6.9; 32 | 5.5; 29 | 12; 42 |
   | The median machine was busy | 91% | 92% | 91% |
   | Tasks that moved | 20% | 23% | 56% |
   | The busiest node's tasks over the median one's | 1.16 | 1.41 | 1.41 |

   The last two rows are from `done`, whose total exceeds 128 times its largest count in all three, so they are rough.

## Looking for B5950 on one machine

**The number says what happened.** Simulator 12,296 is 0x03008: the top bytes of a reward's sample, of a simulator from 2,048 to 2,303, read one byte late. So that file was one byte short, modulo 32.
The flaw above loses exactly that when two records both begin with 0x0a, which is step ten.

We ran `ordinary` twice on sixteen nodes, as four hosts. Each had its own namespaces, `/dev/shm` and boot ID. One run had the `logs.py` of `6b2f3825`, and one that of `7c54104a`.
**Neither damaged a record,** of 164,366 and 196,069. But probes in the put-back showed the way there, and a loss:

- The first run compared a record with another writer's at least nine times. Roughly one such pair in ten thousand begins with 0x0a on both sides (estimated).
- In a task's lasting threads the name of the work item was that of `None`. So all rollouts on a machine shared one record of progress, and each took another's for its own.
  The second run left out 2,358 of the 2,799 records that such threads had to put back. No figure of the job shows that, since it counts a call's first sample.

Each host now checks its trace as it grows, since the job removes it before the verdict. A host's failure no longer ends a run.
`benchmarks.climb` and `benchmarks.machines` were merged into `benchmarks.full_size` then. The climb's steps by hand and its charts' script were dropped, and `ad59c5e5` has them.

## Where a restore's time goes

On twelve nodes of one machine a restore is 0.2 s of processor time, and the rest is a wait for a core. That cannot explain 5.7 s on 128 nodes, where each survivor gets less than one simulator.
A reference of 23 MB also took 8 s to be kept, and some fetches of one took 14 s, on loopback.

**The questions for real machines.** Which part of a restore is slow there: the fetch, the unpacking or the replay? Why has a quarter of the simulators no image after a minute? And do the windows of flow control collapse, since a crowded machine's round trip is longer than their target of 5 or 10 ms?
This kernel cannot delay packets, and has no tunnel or hypervisor in their way. Nine machines are the fewest on which blobs spread as in a large cluster.

### The answers

Four runs of `ordinary` on the same nine machines, with 72 nodes, probes in the workers and an unguided build of about `6951dce9`. Each was stopped early, so **no answers were checked**. One run each.
The first had memory that the hypervisor had yet to back, which makes it the worse. Times are medians, and then the longest.

| | As it was | Targets of delay twenty times as long | Siblings wait | Siblings wait, and crowded nodes allow 40 ms more |
|---|---|---|---|---|
| A node's sending window, kB | 70 | 11,000 | 160 to 320 | 8,000 |
| Whole images written, for 72 nodes | 397 | 75 | 76 | 74 |
| A whole image is written after, s | 22; 45 | 7.4; 24 | 5.6; 22 | 6.9; 19 |
| It is copied after, s | 15; 48 | 3.3; 9.1 | 8.5; 32 | 2.9; 8.8 |
| A delta is kept after, s | 8.4; 33 | 1.9; 17 | 3.4; 29 | 1.9; 15 |
| Simulators with no image as two nodes died, of those restored | 9 of 32 | 0 of 40 | 7 of 40 | 0 of 40 |
| Useful, 30 to 40 s after the launch, % | 22 | 45 | 31 | 43 |
| Two nodes die: the fetch takes, s | 1.5; 2.4 | 0.9; 1.9 | 1.4; 2.3 | 0.8; 1.5 |
| Their simulators are restored, s after the fault | 7.3; over 8.8 | 6.4; 9.2 | 6.5; 13 | 5.8; 8.9 |
| A machine dies: the same | | | 11; 17 | 8.5; 24 |

1. **The windows had collapsed.** On a crowded machine every piece is 10 to 15 ms late, so they sat near their floor of 48 kB, with the links nearly idle. A crowded node now allows 40 ms more.
2. **That set off a storm.** A node's reference took over 20 s, which is as long as its siblings waited. Each then wrote a whole image of its own, and slowed all the rest. Most did so in the middle of a step, where a first snapshot did not even try a delta.
   Now it does, a sibling that has not forked waits two minutes, and the reference's writer is favoured as a replay is. Those three were not measured apart.
3. **What is left of a restore is mostly the wait for a core.** In the last column a simulator had its worker 2.2 s after the death, its image 1.1 s later, its process after 1.8 more, and had replayed after another 0.7.
   The 1.8 s are 0.25 of processor time: a favoured worker gets about a seventh of a core. Linux shares cores between sessions first, and each node is one. The node's own threads probably take most of their session's weight.
   The longest restore was on the machine of which the hypervisor took most.

**A mistake.** The 40 ms were first added to whatever a path allowed, and the last column ran so. In the model of eight nodes on 100 Mbit/s, the last to start then took 83% of the link. They are now added to the least target, which is the same on a short path.
Four crowded nodes on links of 100 Mbit/s kept 29% useful and stalled for 11 s after a death, against 32% and 15 s before. That is one run of `benchmarks.envelope narrow-links-and-a-death`, side by side on a busy machine.

**Weighed, and not built.** Among spinning processes in six sessions on six cores, a favoured one got 34% of a core, 44% if it was four steps less nice, and 73% if its session was favoured too.
The first would starve a node that has several replays on one core, and the second the machine's other nodes. To fetch from the backups too would gain under a second.

Two runs also lost their chains to a race in `benchmarks.fleet`, where one node removed the folder that another was about to write in.

## The last runs

**The questions for 128 nodes.** Is the main job right through its faults, with every trace whole, now that B5950 is mended? Do the wider windows shorten the stalls, and does any living node die of them? Do the rates hold for a minute?
It takes the same sixteen machines as before, for the sake of the comparison.

**The question for 2,000 nodes,** if that run is right. Do a node's figures stay as they are on 128, through fifty deaths with the leader, a rack and a partition, and at 1.5 million tasks a second? No smaller cluster has that many deaths at once, four copies of each shard or forty sections.

### The answers

Both ran a guided build of `faff88db`, on machines that were taken as they came. [The manual](../docs/scale.md) has the figures. The reports are `16-machines-last.jsonl` and `250-machines-no-verdict.jsonl`.

**On 128 nodes every answer was right.** All 3.7 million samples were whole, and no living node was declared dead. Each run had other machines, so no gain is surely the engine's.

| For each of the three faults | `aded9bca` | `6b2f3825` | `faff88db` |
|---|---|---|---|
| The median restore takes, s | 5.4; 6.6; 8.5 | 5.7; 7.4; 8.2 | 3.6; 4.9; 7.4 |
| The longest takes, s | 14; 16; 40 | 15; 28; 39 | 8.8; 10; 17 |
| A simulator stalls at p99, s | 13; 18; 30 | | 8.1; 13; 20 |
| The longest that a shard saved nothing in the partition, s | 12 | 16 | 5.5 |
| The learner's updates | 20 | | 47 |

The warm-up was 60 s. The rate after all faults is of the twelve seconds after the healing, while actors move back. The even rate held at about 750 from its tenth second on, and its mean misses for the start.
The busiest node ran 1.3 times as many tasks as the median one, and 1.6 when skewed.

**On 2,000 nodes the main job had no verdict,** because of [B6200](bugs/B6200-a-chain-begins-while-the-last-delta-is-written.md), which the work above had brought in an hour earlier.
It had played 398,449 episodes when its wait for the last ones ran out, and we then killed the driver. The chains and the 25 cut-off drivers were right, and all 70 million samples were whole.

- **The figures are from the hosts' traces,** summed up by hand. Useful work was 50.9% in the twelve seconds before the first fault, and had risen from 24% over the minute before. It fell to 32, 32 and 18% after the faults. A call that ran on two machines counts twice in those.
- **A node's figures are nearly those of 128 nodes.** The median restore took 4.5, 4.9 and 6.3 s. A median machine lost 4% of its time to the hypervisor, and the worst 58%.
- **What grew is the wait for a verdict.** With the leader among the dead, nodes heard of a new one after 2.6 to 8.1 s, and the deaths were known after 5.4 to 9.1 s, for 1.6 on 128 nodes. The rack's took 3.6 s. Heartbeats were slow, and suspects were given up to 2.2 s.
- **The learner gives way first.** It made 9 updates, and warned that it would take 150 s to come back. Over 2,000 times two living nodes went through a third.
- **Six living nodes of one machine were declared dead,** two minutes after the measuring had ended. There were 14 verdicts in that time, and the count leaves out machines that had been cut off. The cause was not found. One machine's tunnel was reported silent just then.
- **The even rate was 1.12 million a second** over its minute, and about 1.3 million by the end. That is from the notes of the 1,985 producers that had ended 100 s later. We did not wait for the other fifteen, so its answers were not checked. It followed the killed job on the same nodes, and the skewed rate was not run.
- **To build the chains took 260 s,** on machines that were half idle, against 97 s on 128 nodes. This run already had the longer wait for that, which the commit lacks. It used up the time that the skewed rate would have had.

**Not measured:** new work while the chains come back, the highest rate that holds, and the simulator's costs, which were not fitted again.
