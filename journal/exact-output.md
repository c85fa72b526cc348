# Each line and each update once

**The problem.** A job's shard remembered a hash of its last 32,768 prints. Testers found five ways past that: a long step, a long call among many, a task's threads, a detached actor, and a script's commands. Metrics shared the third.

| Option | Why not |
|---|---|
| More hashes | Any limit is reached, and then each repeat pushes out the next, so all are kept twice |
| A count for each step, at the job's shard | That shard never hears that a step has ended, and two shards' messages overtake each other |
| A count alone | It drops the lines of a retry that says something else, and threads print in any order |
| Record each print as an input | Printing would change what a crash forgets |
| **A count and the last 8,192 keys, with the open step** | Chosen. It moves with the work item, and goes when the step ends |

Only the last was built (`store/src/tables/prints.rs`). A print whose number lies before the oldest key is a repeat, whatever it says. So a retry that differs from its start, after more than 8,192 lines, loses the lines up to there. The job's own hashes stay, for images and open steps of format 38.

| Who prints | Its key |
|---|---|
| A step's own thread | The step, the print's number and its text. A pickle from the middle of a call has the count |
| A task's other threads | The text, and how often they have printed it. That count begins again after 65,536 texts, and a replay that reorders prints across that moment may repeat or drop one |
| An actor's thread that belongs to no call | Its name and its last synchronisation point. A replay is silent until each thread's last recorded turn, but repeated that one: a new test found three lines twice in 450, with three threads |
| A script | The text of its last 8,192 lines, and before those its offset. Offsets alone were tried first, with a finished command's output written back by the replay. `upwell wait` still needs that, but [anything else can shift them](bugs/O7603-shifted-replay-loses-a-scripts-lines.md) |

**Metrics** follow the same three ways. A task's threads have a tally for each series, since only a series' sum is the same in any order.

**Gauges.** The manual said that they are summed, and three actors that each set 10 gave 10. Each actor now has its own value, under a label that no reader sees, and takes it along when it moves. Tasks share one with the driver: a sum over a million ended tasks would mean nothing. An ended actor's value stays.

**What it costs.** Up to 200 kB for each open step that has printed 8,192 lines, in its shard's snapshots. A print of a job's actor for another program is sent to both. Each command of a submitted script costs two `ioctl`s and two `fstat`s at each end, and what it prints is in the input log too.
