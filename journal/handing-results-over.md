# An actor hands its result straight to its caller

**Problem.** With [each rollout on its simulator's core](actors-keep-their-cores.md), the node was still in a step's way twice, for about 190 µs each time and 270 on average.
An earlier trial had sent calls and replies from worker to worker as *hints*, and gained two to four points. It had two holes: any local user could send to its sockets, and a wrong hint could show on stderr.

**Decision.** Only results are handed over. Calls still pass the node.

## How

1. An actor that has a core writes its finish to the node, and then leaves the result in that core's mailbox, a page of the node's shared memory. Only the node's own clients have that.
2. Its caller sleeps on the mailbox's futex, and not on its socket. It sends no `get`, unless it has a CPU to lend out. So neither the node nor the answers to its other threads wake it on the actor's core.
3. The caller queues `Hinted`, with a digest of what it took. **The node serves nothing more of that session until the result is sealed, and is the same.** If it is any other, or has not come in 5 s, the worker is ended and replayed, at no cost in retries.
4. The hint counts as [lead](workers-run-ahead.md). So the output gate waits for an answer from behind that check, and stderr is covered as every other channel is.

A hint is wrong only if the actor is killed, or the call cancelled, in the moment before the node reads the finish. It is taken only by a step that runs ahead and may be retried, for one result of under 4 kB with no refs in it.
A caller waits on the mailbox only if its last call's result is there, which an older engine never posts, and for 50 ms at most.

## What it gains

Four nodes on a machine of 32 cores whose host was not quite quiet. The variants took turns every 0.6 s, in three runs of 20 s. Utilisation is worked out from the mean step.

| | Useful, % | A step's median overhead, ms | p99 of calls, ms |
|---|---|---|---|
| Neither | 64.2; 62.0; 63.2 | 0.86; 1.01; 0.96 | 9.0; 10.6; 8.4 |
| Actors keep their cores | 65.8; 64.5; 63.9 | 0.77; 0.89; 0.91 | 6.8; 8.6; 10.2 |
| **And hand results over** | **68.3; 66.7; 67.3** | 0.52; 0.63; 0.58 | 8.3; 8.4; 8.2 |
| That, and actors sleep at once between calls | 64.2; 66.0; 67.4 | 0.67; 0.72; 0.62 | 10.1; 8.0; 7.0 |
| That, with the node and the waiting threads off their cores | 66.7; 68.1; 69.4 | 0.57; 0.54; 0.49 | 9.0; 8.1; 6.2 |
| And the rewards too | 67.4; 69.1; 66.7 | 0.56; 0.51; 0.53 | 7.3; 7.2; 9.8 |

So the cores alone now gave 1.6 points, where they had given 5.5 when a step cost its workers more. The hand-off gave 2.5. To keep other work off those cores is within the noise, and was not built.
The way from the actor's write to its caller's return took 194 µs at the median, and takes 34 to 45.

## What is left

Later, on a quiet host and with an unguided build, two runs of 21 s kept 68.4 and 69.4% useful, with p99s of 8.0 and 6.8 ms for tasks and 7.0 and 6.3 for calls. All the variants below took turns in them.
In a third the cores waited 383 s for their host, and every variant kept 31 to 36%. **So 72% and 5 ms are missed.** This is a step, from [tracepoints and marks](patches/a-steps-timeline.diff), in µs:

| | Median | Mean |
|---|---|---|
| The simulator's way out, until it writes | 90 | 93 |
| The mailbox, until `get` has returned | 66 | 130 |
| The job's append, and `remote()` | 104 | 143 |
| The call's way through the node | 170 | 272 |
| The simulator's way in, with its snapshots | 39 | 144 |
| Within the step, beyond its work. About 85 are the job's | 89 | 212 |

The target allows a mean of 490, with each episode's first step. Other threads take 120 of the last row: tasks 60, the loops 23, and others, such as the writers of images, 25. Large transfers take 3, so nothing was built to have those give way.
Offers and deposits are over 2% of calls, and their medians are 4 ms, so they set the calls' p99.

None of these gained anything that could be told from noise, and none was kept:

| | Useful, % |
|---|---|
| As it is | 68.8; 68.8 |
| The append after a hint [shares the next call's write](patches/append-rides-on-the-next-call.diff) | 68.4; 69.0 |
| That, and the actor yields its core as soon as it has posted | 68.8; 69.9 |
| That append, and the actor stays awake for 2 ms, not 0.5 | 68.3; 69.4 |
| The loop stays awake for the call that follows a finish | 68.0; 69.2 |
| All of them | 68.1; 69.4 |

The append's write was thought to keep the node busy just as the call came. The call's way took as long without it.
The simulator's way out was trimmed by three checks, and its median went from 86–92 to 84–93 on another machine, which shows nothing. It is still in Python: no part of it has a tenth of the time.

**Other shapes,** without pins and hints and with them, two runs each: `stepped_actors` made 1,868 and 2,012 a second, and 1,996 and 1,791. `hot_actor` made 28,700 and 28,200, and 28,100 and 25,000. `short_and_long` made 12,000 and 11,200, and 11,400 and 9,900.
One run was lower in all three, though only the first has actors that could be given cores. With 32 simulators on the 32 cores a step's mean overhead was 3.08 ms and 2.97, and with 40 it was 5.40 and 5.39.

## Why calls are not handed over

The log fixes the order of an actor's calls. If another caller's call is logged while a hint is on its way, the actor has run the wrong one, and only a replay can undo that.
A driver that looks at its simulators now and then would do so to about one in twenty, with no fault anywhere. The trial accepted that. These ways round it were dropped on paper:

| Design | Why not |
|---|---|
| The node holds other callers back until the actor has let go | That was [exclusive sessions](exclusive-sessions.md). A call from another shard is a record as soon as it is read |
| A record that moves a call ahead of others | Holds, attempts and lineage all name a step by its index |
| The node closes a flag in the shared memory, and then reads the caller's socket once more | The runtime would have to know which messages may become calls, and a caller's own request may be held up behind a blob |

The caller works for 90 µs after each call, on the actor's core. So of the 165 that the call's way through the node takes, only 75 could be won, or 130 on average.

The trial held a worker's writes back until the node had confirmed a hint. That leaves the node's first turn in the way, and needs a thread to read for a worker that computes meanwhile.

## Evidence

- **The simulator** (`--gates`) hands every such result over, before the node has heard it or after, and makes one in ten wrong. It catches three of four planted bugs, one of them only since a rollout was added that acts on each reply.
  It missed a node that does not count the hinted result among what the worker knows, in 700 seeds. No test has that line.
  Seed 741 then failed with no bug planted, and no hint taken: objects were left at the end. A chain of tasks was still running after the audit's last jump of the clocks, so the audit was at fault, and nothing leaks.
  It waited between two tasks of a chain only where programs ran ahead, and now also where workers do. Later timings hid the failure: with 140 ms between the last jumps it came back, and that wait ended it.
- **The main job** with `--kill any` gave right answers on three seeds, and lost 0.11 to 0.17 s of work. Those runs had the append that rides.
- **Real processes.** `tests/test_hand_off.py` freezes a node, sees the caller get a result all the same, and then kills the node, the actor or the caller. It also forges a hint, and watches four channels.
- The outside observer's subjects keep no actor busy for long enough to be given a core, so it says nothing of this.
