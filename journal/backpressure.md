# A producer that is far ahead is slowed, never stopped

**The problem.** A driver was held back only by the log. Nothing tied it to the workers, so a loop that submitted faster
than they ran would fill its node's memory.

**Why not a hard limit.** Queued tasks may be waiting for something that their producer has yet to do, and a producer
that is a task may hold the only core. Either would deadlock.

**What we do.** After each 4 MiB of submissions, counting 1 KiB for each beyond its inline arguments, a client asks its
node for room. The answer comes at once if the shard's unfinished submissions, were they like these, would come to under
1 GiB: a million small ones. Otherwise it comes when they do, or after a second. A task lends out its core meanwhile.
The client asks, rather than the node telling it, because a declared task need never read its socket.

A driver that submitted 10 ms tasks with 31 kB arguments to two cores reached 34,000 tasks in 3 s, and then went on at
200 a second, with its node steady at 1.1 GB. On a cluster the log and its snapshot hold the arguments too, and
`python -m benchmarks.endurance producer` found 3.1 GB. If nothing finishes at all, the backlog still grows by 4 MiB a second for
each producer, [until memory is short](bugs/U7-backlog-in-memory.md). Large arguments are not counted, since they spill to disk. Once a backlog is long, smaller ones do too.

## Holding a caller to the pace of its work

**The problem.** A gigabyte is hours of most work. Offered twice what four cores could do for 30 s, a cluster took 32 s to recover. And
with nothing declared, the main job had 7,000 threads after 45 s on a capped network.

**The wrong guess** was that the network caused that. With no cap there were still 4,500. A rollout reserves no core, so it always runs, and each
of its steps submits a reward that needs one. Behind twenty simulators the rewards ran more slowly than they were made, and a thread waited for each.

**The signal.** We first thought of inferring overload from a shard's backlog and its rate of completions. But a backlog that grows while the rate is flat is
also what long tasks look like on a cluster with room for them all, and to slow their caller would leave cores idle. So the evidence comes from where the
work waits, as with ECN in a network. A node follows a sample of its queued tasks and calls. If one could have run a second ago and has not begun, it tells the shard that submitted it.

**The response.** That shard watches for half a second, and then caps its unfinished submissions at about what they are. Whoever submits the late function
beyond the cap waits for room. Four things keep this harmless:

- Only that function's callers wait, and never a task that is under 250 ms old, so recursion is left alone.
- Work that comes over eight times as fast as it is done is a batch, and is accepted as before.
- No wait is longer than a second.
- If little finishes, or nothing is late any more, the cap rises, four times faster at each look. So work that waits for its own caller gets it.

**What failed**, with a task on each of four nodes offering twice what a 100 Mbit/s network could carry:

| | Share of the best rate | Back to normal after, s |
|---|---|---|
| The cap was lifted once nothing was late. A caller that was behind its timetable then submitted all that it owed, and passed for a batch | 0.63 | 51 |
| It was raised instead (`fc31950`), but the raises added up | 0.91; declared, 0.85 | 12; 18 |
| They are taken back once the work is late again (`28a9642`) | 0.91; 0.93 | 8.7; 8.1 |

Those are single runs on a busy machine, but for the first, which was on a virtual one. A declared task awaits no saves, so at first it was 32 submissions ahead before it heard
that it should wait. Each answer now says when to ask again.

**A cap of nothing.** A first call that waits a second for its actor's constructor is late too. A caller that then awaited each result had no backlog, so its cap was 0, which it could never get below: three of its next calls took a second each.
That was most of the 78 to 117 ms that 30 calls to a new actor on a GPU had averaged. A cap now leaves room for four.

**Measured** with `python -m benchmarks.narrow overload`, for a minute, on virtual machines, at `c9cf1a0`.

| Limit | Who submits | Best rate, a second | Share of it delivered | Back to normal after, s |
|---|---|---|---|---|
| Cores | A driver | 342 | 1.03 | 3.5 |
| | A task on each node | 356 | 1.03 | 3.2 |
| | The same, declared | 370 | 1.01 | 3.3 |
| Network | A driver | 50 | 0.98 | 0.8 |
| | A task on each node | 51; 53 | 0.89; 0.91 | 7.0; 5.9 |
| | The same, declared | 54; 53 | 0.93; 0.94 | 5.4; 4.7 |

A share can pass 1 because the best rate is found with shorter queues. Before this work and [flow control](congestion.md), a driver's 30 s on the
network gave 0.41 and 37 s.

The undeclared main job now levels off at 1,700 to 2,800 threads, where the declared one has about 1,100.

**Not bounded by this:** tasks that have begun and are blocked, and calls inside a concurrent actor, since neither is queued where its node can see.
