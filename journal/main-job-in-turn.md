# The main job beside its older versions and Ray

**The question.** What do core claims, the hand-off, native appends, fewer polls and the guided build give together?

Four nodes on one virtual machine of 32 cores, `--seconds 15 --seed 1`. The five rows ran in turn, three times, and every answer was right.
**The host was busy:** in each round the virtual cores waited for it for 1 to 6% of their time. That lowers every row, and most of all the first round of the older ones.

| | Useful, % | p99 of tasks, ms | p99 of calls, ms |
|---|---|---|---|
| `15571f3a` | 66.9, 65.2, 61.2 | 8.2, 10.1, 13.0 | 9.1, 10.9, 15.6 |
| The same with `--kill any`, before the death | 67.0, 67.1, 66.0 | 7.6, 7.9, 9.9 | 8.1, 7.9, 9.9 |
| `5b4d25da` | 37.0, 38.0, 44.4 | 19.1, 18.8, 14.3 | 21.2, 20.7, 17.1 |
| `33c892b` | 40.4, 49.4, 50.8 | 15.6, 11.5, 10.3 | 15.8, 12.6, 11.1 |
| Ray 2.61 | 23.7, 30.5, 29.6 | 7,453, 817, 1,872 | 47.1, 29.6, 30.1 |

The deaths cost 0.19, 0.13 and 0.15 s of work, and the longest stalls were 1.8, 1.3 and 1.5 s.

**72% and 5 ms are missed.** It is 2.2 times Ray's useful work here. On a quiet host Ray has kept 34%, and an earlier build of these changes 68 to 69%.
Task workers still take about 950 µs for a step and its reward, against a budget of 550, and the loops about 400 against 250. Calls between nodes, which wait for two saves, set the p99 of calls.

## What the long suite showed meanwhile

It ran on a machine with a load of 60 to 300, and was never whole.

| Commit | Ran | Failures |
|---|---|---|
| `2819dc96` | 2,161, until a timeout in a failure's report ended pytest | [F5900](bugs/F5900-a-name-that-is-not-utf-8-panics.md) and a race in pausing, both mended. A test of niceness, because the run itself was niced. F1511, M1 and a chain of dormant tasks, which passed later with the cause not shown |
| `3a17f7d8` | 3,256 of 4,380 | 20. One was the queue's interface, which is mended. Most others came in minutes when the disk was nearly full or the load over 200, and passed later. The rest are below |

- `power_cut_under_a_shared_trace` once ended with a wrong file of equal lines, and was right in 12 more runs, and in 7 of `2819dc96`. That fits [F2851](bugs/F2851-equal-line-in-the-write.md), but whether a line was missing or doubled was not printed. It is now, and [two other flaws](bugs/B5950-records-are-cut-as-they-are-put-back.md) that fit have been fixed.
- `jax_evolution` made too little progress in four runs of four on the crowded machine, and in one of one at `2819dc96`. A program like it had [a deadlock](bugs/B6401-lease-allocates-inside-malloc.md).
- `child_stores_to_a_map_with_no_twin`, an open bug's program, raised as expected but had added twice and not once. So did `2819dc96`. That was [B6400](bugs/B6400-parked-child-runs-during-a-cut.md).
- `every_child_stores_once` timed out in two runs of three.
