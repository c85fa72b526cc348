# What one simulator step costs, and what did not help

**Problem.** With declared simulators on 29 of 32 cores, the first version kept 66 to 75% of them useful. Python with no
engine has a mean overhead of 0.23 ms on that machine; Upwell had 1.4 to 2.4.

**The budget**, from the kernel's scheduling counters at 4,300 steps a second, after bookings. A step includes its reward.

| | CPU, µs | Context switches |
|---|---|---|
| The node's loop | 280 | 3.8 |
| The rollout and the reward's worker, less the reward itself | about 250 | 4.0 |
| The simulator, less the step itself (includes checkpoints) | about 370 | 2.3 |
| Log threads | 50 | 1.4 |

Three spare cores allow 700 µs a step, so the machine is full, and simulators wait in run queues. No function of ours has
more than 2% of our samples. A wake-up costs some 50 µs on these virtual machines, and finds cold caches.

**Tried**, on 32 cores in runs of 3 s, whose noise is about one point of utilisation. The switches for all but the first two
are in `0a8453e`, and the next commit removes them. Pinning all else was tried in an earlier form of that commit.

| Change | Utilisation, without → with | Kept |
|---|---|---|
| Run brief tasks on a node whose cores actors hold, not pass them on | 0.70 → about 0.75; 0.81 → 0.83 as a mean of six 8-core machines, together with a delayed save | yes |
| [Bookings](bookings.md) | 0.735 → 0.785 | yes |
| An actor stays awake for 0.5 ms after a call | 0.797 → 0.807, 0.814 → 0.821 | yes |
| A 100 µs time slice for task workers | 0.797 → 0.798, 0.814 → 0.820; the main job's p99.9 for calls fell from 53 to 10 ms | yes |
| Workers in their own scheduling group | 0.798 → 0.801, 0.829 → 0.810 | no |
| Each simulator pinned to a core | 0.735 → 0.734, with a p99 of 6.1 ms for 8.3 | no |
| The same, and all else pinned to the three spare cores | 0.735 → 0.568 | no |
| Simulators at `SCHED_IDLE` (8 cores) | 0.82 → 0.76 | no |
| At most one or two saves in flight (undeclared) | 0.569 → 0.561, 0.571 | no |

The guess was that the kernel's placement was the trouble, and that pinning would cure it. Pinning does end the
simulators' waits, but the same work then queues for the other cores. There is simply too much of it.

A rollout's own threads used to read as undeclared code, which forced a save for every reward that the main job times.
They now read as declared while their worker runs nothing else.

**Unused credit.** With skewed load the p99 was 9 and 18 ms in two runs. Credit that came after its task had started
counted as a refusal, so the busiest nodes backed off for up to 16 ms, and it stayed charged to idle nodes for 20 ms. With
both mended the p99 is 3.1 to 4.3 ms.

**Next.** Only fewer wake-ups will close the gap. During a streak the rollout could hand its call straight to the actor's
process and get the reply straight back, with the node reading both in batches. That is now built: see
[hotlines.md](hotlines.md), and then [sharing-a-core.md](sharing-a-core.md).

## The budget now

One declared step by a hotline, with its reward kept by the rollout and read by a second thread. All is measured but the copies.

| | The rollout, both threads | The simulator | The node |
|---|---|---|---|
| Allocations in Rust | 42 | 16 | 8 to 11 |
| Allocations in Python, the loop's own included | 31 | 11 | none |
| CPU in the main job, µs, less the step and the reward | 420 | 120 to 220 | 175, and 60 for blobs |
| Context switches in the main job | 3.8 | 2.1 | 1.7, and 0.5 |
| Encodings of the call (from the code); as many of the reply | 2 | | 1, into the log |

Allocations were counted over 2,000 steps on one embedded node, by wrapping Rust's allocator and Python's. The rows for the main job
are the kernel's counters on 32 cores, and spread each episode's work over its steps. The simulator's includes staying awake.

The same 2,000 steps made 14 system calls each (`strace -f -c`): 3.7 `futex` between the rollout's threads, 3.2 `ppoll`, 2.2 writes to a
socket and as many reads, 0.9 yields, one reading of the thread's clock, and 0.8 for the node's 0.4 wake-ups. Sharing a core adds three,
for the rollout's affinity.

A step forces no packet and no sync. But its episode does: with 29 simulators that slept through their steps, four nodes sent 1.0
messages (900 bytes) and 0.03 blobs a step, and made 0.5 synchronous writes to their logs and 0.07 other syncs (`upwell status --json`
and `perf stat`, one run of 5 s).
