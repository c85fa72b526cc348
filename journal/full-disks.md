# A disk that fills

**The problem.** A node that could not write stopped. That is right for one bad disk, but the copies of a shard all take in the same
values, so a program that put too much stopped every node together. None could start again, and so nothing could be freed. It was
found by putting 8 MB arrays on three nodes that shared 900 MB.

| Option | Why not |
|---|---|
| Check only the disk of the node that is asked | Its copies are the ones that stop |
| Have each copy grant room before every blob | Exact, but a round trip more for each large value, and several nodes on one disk would still grant the same room |
| Wait for room without limit | A program that holds its refs hangs, with nothing to catch |
| Replace a copy that is full | When all fill together, that gives up the copies and finds no others. It is [now done](bugs/S11-nearly-full-disk.md) where something else has filled the disk |
| **Refuse by reports of free room, and keep a reserve that blobs may wait for but never take** | Chosen |

Only the last was built at first. A node measures its disk at most every 10 ms, and reports to the primaries that it follows when the room has changed by
a thirty-second, or else every five seconds. A report carries the identity of the file system, so a value counts once for each copy that shares one.

Reports are late, and several primaries write to one disk. So the rule that keeps a node alive is its own: it takes a blob's room in steps, looking
at what is left between them, and puts the blob aside rather than touch the log's reserve. What is put aside shows in its reports, and the primary
then refuses the requests and gives up the checkpoints that are waiting for it.

A task is not interrupted by a refusal: the ref holds the error. Were `put` to raise there, its replay would have to raise too, with room or without.

**One bad disk is another matter.** If something else has filled it to the end while another copy has room, to refuse would let one machine fail
the work of its neighbours, which promise 1 forbids. Such a node is left out of account, writes until it fails, and is replaced as before.

**Whether disks level off.** Five nodes ran 14,000 rounds of puts, lineage, nested refs and actor calls, and dropped their refs, while one was killed and restarted every 40 s. From the second minute to the 24th each folder stayed
between 63 and 177 MB, and each node under 215 MB of memory (*measured*, in one run).

`python -m benchmarks.endurance soak` adds small values, abandoned generators, threaded actors and placement groups, on four nodes, with a kill, a pause or a drain every 30 s. In 30 minutes at `5b4d25da` all 14,184 rounds were right.
The last quarter took 0.3% more memory than the second, and 0.2% more disk: about 1.3 GB and 0.8 GB in all (*measured* once, at a load of over 100). Only [removed groups](bugs/M1805-removed-groups-are-kept.md) piled up.
With that fixed, a second run had 15,402 right rounds, about six work items to the end, and grew by 3% in memory and 4% on disk.

A tester saw nodes and disks grow by half in 27 minutes of training with a replay buffer. That was not reproduced. On 0.3.0, a long task fed three actors of 48 MB, one with pickles and two with snapshots, for 20 minutes, with a node killed every 48 s.
From the second minute on, each node's heap stayed between 20 and 46 MB and all four folders between 1.4 and 2.1 GB, with no trend (*measured* once). A store fills to its limit, and a chain of deltas to half of its base, which may be what was seen. No run has lasted two hours.

The promise check's disks do grow, but its clients keep their refs in order to read them at the end.

**A wrong guess.** At first a checkpoint that goes with a reply waited for room, since it may be the only record of what the call read. The first
test hung on it: an actor had grown to a third of the disk, and three copies would never fit. It was then skipped like any other, which
[could kill the actor](bugs/L5-skipped-checkpoint.md). So it waits again, and then the call raises.

**In the simulator.** `upwell-sim --tight-disks` gives five to nine machines disks of 12 to 200 blobs. Scripts fill them, machines are destroyed or come back empty or old, and re-runs are crashed.
No value that has been read may fail or be lost. Once things settle, no shard may lack a copy that would fit, counting others' third copies as room for a second. What is dropped must make room again.
Seeds 0 to 599 pass. `plant_bugs.py` takes out five fixes in turn (*simulated*):

| Without the fix that | Seeds that fail, of the first 100 |
|---|---|
| Retries a re-run that has crashed | 33 |
| Remembers the first copy to die | 5 |
| Lets a learner do without dropped blobs | 1 |
| Places copies by room | 6 |
| Has third copies give way | 1 |

The third was missed in 300 seeds, until the faults more often left a shard at home beside only small disks.
