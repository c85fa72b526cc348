# The main job and the long suite on 0.3.0's engine

**The question.** Where does the main job stand after [the brief tasks' slots](the-slowest-calls.md), the [fixes to appends](bugs/B5950-records-are-cut-as-they-are-put-back.md) and a new profile? What does that profile gain alone?

Four nodes on one virtual machine of 32 cores, `--seconds 15 --seed 1`. The six rows ran in turn, three times, and every answer was right.
**The host was busy in some runs.** The virtual cores waited for it for 0.1, 44 and 0.4 s in the three turns of the first two rows, and for 15, 3 and 27 s in those of the other four.

| | Useful, % | p99 of tasks, ms | p99 of calls, ms |
|---|---|---|---|
| `005c8acf` | 70.5, 63.5, 68.4 | 4.4, 7.3, 5.2 | 5.2, 11.5, 6.2 |
| The same with `--kill any`, before the death | 70.7, 63.9, 68.1 | 4.7, 7.9, 5.7 | 5.5, 12.5, 7.1 |
| Its parent, with the old profile | 70.0, 67.9, 67.4 | 5.1, 5.3, 5.3 | 5.7, 6.9, 6.5 |
| `5b4d25da` | 44.0, 49.1, 41.5 | 14.2, 11.0, 15.7 | 16.8, 13.9, 18.7 |
| `33c892b` | 52.5, 55.8, 49.4 | 9.2, 8.6, 10.8 | 9.1, 7.6, 12.3 |
| Ray 2.61 | 32.9, 31.7, 28.7 | 297, 828, 894 | 24.0, 25.3, 32.2 |

The deaths cost 0.13, 0.17 and 0.15 s of work, and the longest stalls were 1.6, 1.5 and 1.6 s.

**72% and 5 ms are missed,** in the best run too. The median is 2.2 times Ray's useful work. The new profile's gain is within the noise.
In the best run the p99 was 3.5 ms for steps and for rewards. Offers (43 ms), deposits (34) and batches (12) come once in an episode, and take the totals to 4.4 and 5.2.

**Why so little was built.** Speed work had about twenty minutes. [B5950](bugs/B5950-records-are-cut-as-they-are-put-back.md) came first, and a check of [which draws are shown](bugs/B6700-seeded-stream-shows-a-lost-draw.md) then found more wrong answers.
Some profiling and the work on restores went on while the last of those were open, and none of it was merged until they were closed.

## Two failures before the freeze

- `drain_forgets_affinity_and_group.py` came back with a niceness of 10 for 17, once, on a crowded machine. By reading, its actor was favoured at each snapshot, which so missed its choice. A worker that has made itself nicer is now never favoured. The new test was not seen to fail on the old code.
- `test_an_actors_children_come_back_as_they_were[Loader]` timed out, and then took 102 to 119 s of its 120. Its interval of 0.2 s counted from an image's capture, while outputs waited 0.8 s for the writing. So one output passed for each image. The interval now counts from the end of that wait, and the test took 72 s.
  **Not mended:** with default settings on three nodes, two batches of a `DataLoader` with workers took 1.3 s, against 0.6 at `5b4d25da`, in one pair of runs on a crowded machine. They need about eight output snapshots.

## The long suite

It ran stage by stage, beside the promise check, at a load of 60 to 115. The disk was nearly full twice.

| Stage | Commit | Result |
|---|---|---|
| `test-together` | `235b897c` | 4,565 passed, and 8 failed |
| `test-heavy` | `235b897c` | All 50 as expected |
| `test-pythons` | `235b897c` | 1,004 passed on one and 1,006 on the other |
| `test-deployment`, `chaos` | `e5923cfb` | All 21 passed. Chaos had only its expected failures |
| `lint`, `site`, `check-arm64` | `e5923cfb` | Passed |
| `test-alone` | `f3e2c52f` | 58 passed, and P5's test failed as expected |

One of the eight was [B6800](bugs/B6800-quick-restore-ends-a-retreat.md), which is fixed, and one is [M6801](bugs/M6801-full-tmpfs-refuses-slowly.md). One had too little disk, and passed with room. [Five tests were changed](changed-tests.md), of which one's failure was never explained.

No stage has run on [B6704's fix](bugs/B6704-image-lets-out-inputs-that-the-chain-lacks.md), but for 153 tests of snapshots and printing.

A wheel from `make wheel`, and an install from `git+file:`, each ran the main job through a death outside the checkout, with every answer right. That was at `faff88db`, with the new profile.
