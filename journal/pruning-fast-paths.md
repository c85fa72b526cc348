# Which fast paths pay

**Problem.** Three mechanisms round [hotlines](hotlines.md) had shown little or nothing in the main job: the trays, the actor's
spinning between calls, and [core sharing](sharing-a-core.md). They are several hundred lines, and the trays have `unsafe` code and a
second channel to merge. We meant to delete all three, after measuring the two cases that they had been kept for on faith: one node
for a whole machine, and steps of well under a millisecond.

**All three stay.** Every figure here is measured on an otherwise idle virtual machine of 32 cores, whose host had other tenants, and is
the median and range of three runs in turn. The commands are:

```sh
python -m benchmarks.training --seconds 4 --seed 7 --declared --share 0.9 --nodes 4   # and --nodes 1
python -m benchmarks.short_steps --steps 2000                                        # steps of 0.2 ms, on one node
```

## By switches

They are `UPWELL_KNOBS`, in `f20b99d`. Utilisation is in per cent, and p99s are of actor calls, in ms.

| | Four nodes | p99 | One node | p99 |
|---|---|---|---|---|
| As it is | 83.5 (83.4–84.2) | 6.2 | 86.4 (81.5–87.9) | 3.8 |
| No trays | 82.1 (82.1–84.6) | 6.2 | 85.6 (75.0–87.2) | 3.6 |
| No spinning and no sharing | 82.7 (81.6–85.1) | 6.8 | 85.8 (75.7–87.4) | 3.7 |
| None of the three | 81.1 (80.4–82.9) | 7.3 | 85.2 (79.8–86.9) | 3.7 |

| Short steps, thousands a second | 8 simulators | 29 simulators |
|---|---|---|
| As it is | 24.6 (22.3–26.0) | 90.4 (85.9–97.1) |
| No trays | 25.2 (23.1–25.9) | 82.4 (79.3–85.4) |
| No spinning | 19.7 (18.6–21.3) | 87.6 (83.6–91.2) |
| Neither | 20.3 (19.2–21.2) | 83.8 (78.1–89.6) |

Spinning makes short steps a quarter faster where cores would otherwise go idle. Sharing rests on it, and was not switched off alone.
The two together are worth about a point in the main job, which is within the noise of any one row. But the job did worse without
them in ten of twelve pairs of runs. That is the weakest case of the three.

## With the trays deleted

With a switch the node still looks in empty trays, and the p99 had mostly been better without them. So they were deleted in earnest,
in `8ddf5a9`: 346 lines fewer, and 3,000 of the simulator's seeds pass. The next commit brings them back.

| | With trays | Deleted |
|---|---|---|
| Four nodes: utilisation | 83.7 (83.0–84.4) | 80.7 (76.2–82.8) |
| Its p99s, of tasks and of calls | 5.4 and 6.9 | 5.8 and 7.8 |
| One node: utilisation | 85.2 (83.4–87.6) | 82.5 (82.3–85.6) |
| Its p99s | 5.1 and 5.8 | 5.5 and 5.8 |
| Short steps, 29 simulators | 89.2 (87.2–89.2) | 82.5 (76.5–85.1) |
| Short steps, 8 simulators | 23.6 (22.7–24.6) | 23.6 (22.8–23.8) |

The deletion lost all nine pairs in which the machine was full, and the better p99 did not come again. Its runs also lost more time
to the host, so three points overstates it: the quietest pair differs by 1.6 and 2.0 points, and by 5% in short steps.

**Wrong guess.** One comparison, on one load, had been taken to show that trays and spinning gain nothing. Each pays where it was
meant to: the trays when one thread serves many simulators, and spinning when steps are short and cores are spare.
