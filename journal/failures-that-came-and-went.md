# Failures that came and went

**Problem.** Some runs failed once, and a cause was guessed. Each guess was looked at again, on `2c30514` or soon after. Where a run's
records are gone, all that can be shown is that the guessed cause is enough, and that the failure no longer comes.

| Failure | What was done | Verdict |
|---|---|---|
| `test_full_disk.py` never saw full disks | The free room was sampled after the test had dropped its values. It grew by 170 to 190 MB, for 21 to 31 ms, in three runs of three. With a deletion put off until after the ballast, 172 MB stayed free and no node called its disk full, again in three of three | **The guess holds.** The test's fault, which topping up cures |
| A bound on round trips | The commit that changed it had measured the mean, 2.17 to 2.22, against a bound of 2.2 | **Known.** The test's fault |
| The voters took 13 s at seed 14862 | [Its trace](failure-detection.md#a-leader-that-starts-again-at-once) showed a failed election after a pause. Seeds 0 to 14,999 were run again, and no storm took over 5 s | **Known**, and by design |
| A rollout raised `RuntimeError` | 6,174 threads and threaded calls asked where they ran while they sent values, with a switch each microsecond. None raised. That table is now walked only as a copy | Does not come back. That it was this table cannot be shown |
| A submission raised `TypeError` | 2,892 tasks that submit were run in twelve environments, and every other one was cancelled. None failed. A worker now has one environment for life | Does not come back, and the guessed cause is gone |
| An async actor's replayed reply differed | One asked for its PID, replied with every number up to 10,952, and was replayed three times under PIDs in that range. It lived. No value is masked for equalling a PID any more | Does not come back, and the guessed cause is gone |
| `make chaos` failed in CI, with a node that stayed down | Nothing more can be learnt without its records. A failed run now keeps them, and prints its first violations and what each silent node is doing | [Still an inference](bugs/early.md#a-re-run-was-told-that-it-had-moved-a-file-that-never-existed-and-stopped-its-nodes) |
| 241 violations with `memory` durability | That tree was never committed. `3349d3c`, the first that was, was run with the workload's earlier source of noise, which we took for what had made the witness diverge. It had only warnings that this source cannot be checkpointed, and no wrong answer | **Not found**, and not reproduced |
| Synchronous PBT ended a trial early | Not run again. [Tune's source explains it](rays-libraries.md#wrong-guesses), but it has not been seen on Ray | **Not ruled out** |

The fork that was read off the times is [A2](bugs/A2-kills-redraw-inputs.md), which has a test.

## Which fixes are guarded

Each of these fixes was taken out alone, and its test was seen to fail.

| Fix | Test |
|---|---|
| `41e8515`, `180b729`, `049ae15` and `390c10e` | The first four of `tests/recovery/test_corners.py` |
| `85bc5dc`, as `8fec168` replaced it | `test_a_batch_that_outlives_a_failed_call…` |
| `31bb2b8`, as `03832f6` replaced it | `slow_kill_uses_up_all_retries.py` |
| `a1e37fb`, and the lender's hold | `crates/store/tests/overtaking.rs` |
| `a293020`, and the replaced primary | `crates/node/tests/races.rs` |
| `e968b30` | `a_second_file_of_a_blob_that_cannot_be_opened…` |
| `8689688` | `a_dial_goes_ahead_of_a_crowd_of_callers`. It had none until now |
| S14's turns and holds, X6, and O9's file that is changed in place | Those that their own pages name |

`337cc93` has no test, and needs none: an actor is now given only a worker that has run nothing.

Three tests would have passed without a part of their fix, and were made stricter.

- **R22.** The executor's test passed four times of four with the loop's methods left unwrapped. Its replay now needs fewer threads than its first run, and then hangs four times of four.
- **O9.** The script's thread never woke, so the search could keep its turn. The thread now calls an actor throughout.
- **S14.** Long lists were only checked to answer as short ones do. Two tests of the client now look at the requests.

## Two copies dropped behind narrow links

`test_the_main_job_goes_on_behind_narrow_links_with_long_queues` counted two dropped copies in two runs of two, on a machine with a load of 50 and of 300. Its answer was right. In the second, a cluster on loopback beside it stopped saving and dropped copies in the same four seconds, so the machine had stalled. The first's logs were not kept.
On a quiet machine it passed three times of three, and nothing was changed.
