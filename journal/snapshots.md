# Snapshots and savepoints in the engine

This entry is about when the engine takes an image of a process, and how a job comes back from one.

## The problem

Old actors came back in seconds only if they pickled and their methods returned. Both of the real trainers that we tried were of another kind.
One holds a `mujoco.MjSpec`, and a death after 55 s stalled it for 22 s. The other's actors each run one `while` loop, so recovery took as long as
the run so far, while `upwell list actors` said that there was nothing to replay.

## Two designs

An *overlay* runs the constructor again, and lays the attributes that pickle over what it has made. It needs no like machine, and is as small as a
pickle. But it is right only if nothing else touches the other attributes. We built it on the save and restore hooks, with a check of the names that
the methods use (`6231863a`, `python -m benchmarks.overlay`). These are stalls in seconds after 15 s of work, one run each, on an overloaded machine:

| The actor | Replay | Overlay | Overlay with no check | [Snapshot](process-images.md) |
|---|---|---|---|---|
| Keeps an `MjSpec` that it never uses again | 5.2 | 1.0 | 0.5 | 2.5 |
| Changes its `MjSpec` at each step | 6.6 | 7.3: it declines | Wrong, and the actor dies | 0.6 |

On a quiet machine snapshots took 0.9 s in both rows, and replays 10 and 11. There the overlay never had a checkpoint, since MuJoCo was on `PYTHONPATH`,
so that its globals counted as the user's, and did not pickle. The overlay is removed. It wins only in the first row, it can do nothing for PyBullet
or for a loop, and a check of names is no proof: the model may point into the spec.

## Decisions

- **A pickle stays the first tier.** It is smaller and comes back anywhere, so an actor that has one is imaged only inside a long method.
- **A savepoint belongs to its step,** and the checkpoint before it is kept. A call may still be cancelled or fail by its crashes, and its actor must
  then go on as if it had not been called.
- **The interpreter is interrupted by a pending call, not a signal,** which would end a sleep in C early and compete with the user's handlers.
  The image is taken only when the thread is in the step's own code, so no request of the engine's is half made.
- **A whole image is an ordinary object,** which each later delta holds. So copying, flow control and collection needed nothing new.
- **Only whole images are tried,** and deltas that need a new file or library. A trial costs as much as a restore, or about two deltas.
- **`upwell.savepoint()` pickles the method's variables,** and resumes at the top of its `while` loop. It is for where there can be no image.
- **Declared steps have no savepoints,** since what they have been shown may rest on their whole lineage.
- **Time spent queueing for a core counts toward the first image.** Without that, a loop on an overloaded machine stalled for 9.7 s after 25 s, probably
  because it had yet to have 10 s of a core. With it, three runs stalled for 2.1 to 3.0 s.

## On separate machines

`python -m benchmarks.simulators --address A --home NODE` ran on five virtual machines with one model of processor, and Debian's PyTorch 1.13. A machine's
power was cut with all three subjects on it. These are the stalls. In both runs every subject's digest of all its steps matched its twin's.

| Run | MuJoCo, with an `MjSpec` | PyBullet | PyTorch, in one method |
|---|---|---|---|
| On `6231863a`, after ten minutes | 1.4 s | 1.3 s | 1.9 s |
| Half an hour, just before `faaf66a4`: after eleven minutes | 2.1 s | Under 1 s | 1.8 s |
| The same, at two later cuts, each of which hit only some | 2.4 s | No stall of 1 s | 3.4 s |

**The disks were bounded, but not flat within 10%.** From the fourth minute, the cluster's total, as means over three minutes, was 331, 376, 421, 499, 427, 415,
442, 412 and 471 MB. The 499 is around the cuts. On one disk that held images throughout, they took 82 to 115 MB, with no trend,
but for one dip at a cut. What grew was the shards' logs, by up to 3 MB a minute, each of which is cut at about 32 MB. Nothing was left of the images after the run.

**A large process misses 5 s.** A delta of PyTorch 2.16, in 406 MB, [costs 270 ms](process-images.md), so it is taken about every 10 s. We did not time its recovery.

## What it costs

`python -m benchmarks.snapshot_cost --seconds 100` compares rounds for each second of processor time, forks included, with snapshots and without, side by side:

| | Throughput lost | The forks' share |
|---|---|---|
| MuJoCo | 3.6%, 3.6%, 3.2% | 1.8% |
| PyBullet | 4.9%, 1.0%, 1.9% | 1.8% |
| PyTorch 1.13 | −1.8% | 2.0% |

So **MuJoCo misses the 3% that we aimed at,** and the others are within the noise of it. The pace counts the writer, but not the pause or the page faults that follow.
We left it, since a smaller share means a longer replay, and we had seen 4.1 s of that.

The main job with real simulators, on a quiet machine of eight cores, one run each
(`python -m benchmarks.training --nodes 4 --cpus 2 --seconds 40 --kill other [--mujoco] [--declared]`). A serial replay agreed with all three.

| | Utilisation | Task p99, ms | Actor call p99, ms | Longest stall after the kill | Work lost |
|---|---|---|---|---|---|
| The fixed job | 58.4% | 7.4 | 7.3 | 0.6 s | 0.10 s |
| `--mujoco` | 51.1% | 10.1 | 13.3 | 2.5 s | 0.12 s |
| `--mujoco --declared` | 54.4% | 7.1 | 11.0 | 1.3 s | 0.14 s |

## How it is checked

The simulator's workers take savepoints and images, and it catches both bugs that `plant_bugs.py` plants in the cut, in 4 and 13 of 100 seeds. Chaos runs have
programs that kill themselves while an image is on its way, and again while it is being restored. Of the ninety ordinary programs, `adversarial_pair` and
`growing_vocabulary` no longer need a warning. Two runs on an overloaded machine had 81 right, 4 warned, 4 loud and 1 silent before that change, and 84, 2, 4 and 0 after.
Three of those failures, the silent one among them, were actors whose "worker died 4 times" when all of a node's workers were killed at once.
That happened with snapshots off too, and [has since been mended](bugs/early.md).
