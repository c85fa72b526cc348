# One death, here and on Ray

**The problem.** The README gave three missed targets, and no figure for the reason to switch. The main job cannot give one: its Ray version has no checkpoints, so a restarted simulator is simply wrong. Nobody would run it so.

**The program** is `benchmarks/one_death.py`: random search on HalfCheetah, with twelve actors whose generators carry over from call to call. Four nodes have sixteen CPUs, since Ray does not share a core, and would wait for ever with no room. Both engines end an undisturbed run with the same weights, so one digest judges all.

**Choices, each to be fair to Ray.**

- A checkpoint every minute would be ordinary, and would add half a minute to Ray's cost. That would measure our choice of interval. So its actors save after every call, only their two generators, with no sync. The file is named by the iteration, since a retried call may already have saved.
- Nearly all of Ray's pause is its health check's default. So one row has checks every 0.4 s, four in a row, which is about our 1.6 s. We did not test whether a loaded cluster survives those.
- Its head node is spared. Upwell's leader is not.
- The first version only killed. That closes connections, which a dead machine does not, and flatters both. A freeze doubles our pause, and makes Ray's four times as long.

**Measured** at `9b89b8a6`, built with no LTO or profile, beside Ray 2.61.0 on a quiet machine of 32 cores. The engines took turns. Each cell has the three runs, in seconds. Ray's frozen run with default checks waited, idle, beside its other runs.

| | Whole run | Longest iteration | Right |
|---|---|---|---|
| Upwell, undisturbed | 10.2, 13.3, 11.7 | 0.3, 0.6, 0.4 | |
| Killed | 13.2, 13.5, 13.9 | 1.8, 1.8, 2.7 | 3 of 3 |
| Leader killed | 14.9, 12.4, 13.1 | 2.5, 1.9, 2.6 | 3 of 3 |
| Frozen | 15.0, 16.5, 16.5 | 3.8, 3.6, 3.6 | 3 of 3 |
| Leader frozen | 13.9, 14.1, 15.1 | 3.5, 3.2, 2.4 | 3 of 3 |
| Ray, undisturbed | 11.0, 10.1, 9.8 | 0.3, 0.3, 0.3 | |
| Restarts only, killed | 26.0, 25.5, 26.1 | 15.8, 15.9, 16.1 | 0 of 3 |
| Checkpoints, killed | 25.7, 26.1, 26.7 | 16.0, 16.1, 16.2 | 3 of 3 |
| Checkpoints, frozen | 72.2, 73.0, 73.7 | 61.5, 63.6, 63.6 | 3 of 3 |
| Quick checks, killed | 13.9, 12.5, 12.6 | 2.7, 2.5, 2.2 | 3 of 3 |
| Quick checks, frozen | 14.8, 13.4, 14.6 | 4.2, 3.8, 4.0 | 3 of 3 |

**What it shows.** With hand-written checkpoints and tuned checks, Ray pauses about as long as Upwell, and ends sooner. The gain is that nobody writes or tunes anything, and that forgetting a piece of state cannot change the answer.

**A wrong guess.** We meant to report the time that a death adds to an undisturbed run. But Upwell's undisturbed runs differ by 3 s, which is more than that cost. So the figure is the longest iteration, with the whole run beside it. Why those runs vary, and are a sixth slower than Ray's, was not found. Every iteration waits for its slowest actor, so any one's snapshot holds up all.
