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

- **The simulator** (`--gates`) hands every such result over, before the node has heard it or after, and makes one in ten wrong.
- **Real processes.** `tests/test_hand_off.py` freezes a node, sees the caller get a result all the same, and then kills the node, the actor or the caller. It also forges a hint, and watches four channels.
- The outside observer's subjects keep no actor busy for long enough to be given a core, so it says nothing of this.
