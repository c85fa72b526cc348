# When the network is full

**The problem.** The main job with 39,360 simulators [collapsed](first-climb.md#the-collapse). When 104 nodes were frozen, hundreds
of living ones were declared dead after them, in six hundred views.

**How deaths spread.** The leader gave a suspect 600 ms, and after 150 also asked its neighbours, in case they had died with it. On a
full network a new connection takes longer than either. So each slow suspect made two more, round the ring, with nobody
accusing them. Each verdict then added a recovery's traffic.

**A small form of it.** Sixteen machines of eight nodes, their links capped at 300 Mbit/s, with twenty simulators on each node. One run
each, *measured*, of about 75 s, with `benchmarks.climb`'s `fault`:

| | False deaths | The job |
|---|---|---|
| Before | 255 | Never finished starting |
| The leader waits six times as long as the eighth slowest recent answer took, from 0.6 to 8 s | 28 | The same |
| Also 8 s before a slow backup is replaced, not 1, and a checkpoint rests ten times as long as its copying took | 8 | The same |
| The second row, with no cap | 0 | 57% useful, and right |

**Kept: the second row.** An answer counts even if it comes after the verdict, which is how the leader learns that it was hasty. It takes
eight nodes, so that one paused machine slows no detection. A refused connection still convicts at once. The price is that for 30 s after
a spell of congestion a silent death may take 9 s to detect, and a new leader starts from nothing.

The third row's two changes were tried by hand and never committed. They slow every recovery, and did not get the job going.

**The wrong guess** was that false deaths were the whole collapse. Without nearly all of them it was still stuck, and we did not find on
what. Large values have [connections of their own](connections-between-nodes.md), but share the machine's one queue with every save and letter. The next
thing to build is a limit on the bytes of blobs that a machine has in flight, which shrinks as small messages slow down.
That has since been [built](flow-control.md), and so have [paced checkpoints](pacing-checkpoints.md), [longer waits for the slow](failure-detection.md#slow-is-not-dead)
and [push-back](backpressure.md#holding-a-caller-to-the-pace-of-its-work). The same sixteen capped machines now [keep 98%](first-climb.md#on-a-narrow-network) of their useful rate, with no false death.

**Why the simulators missed it.** Neither had a network that could fill. Both do now.
