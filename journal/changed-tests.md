# Changed fault tests, read again

A test that is changed beside a fix may pass because it has been loosened. So each change to an existing test in `af1d8923..b0d48d50` was read apart from the work that made it.

## Looser, and put right

| Test | What it let through | Now |
|---|---|---|
| `from_coroutines` in `test_inputs.py` | R932's error | Nothing |
| R22's program | Any error, even a dead actor | Three errors. In 76 loaded runs it gave `ConnectTimeout` twice, and once ran out of time before its kill. It now has spare cores |
| The test of another user | It passed over the new socket for keys | It tries that too. The tests of floods and garbage still do not |
| The tracer's three cases | They were deleted, and the tracer stayed behind a switch | The tracer is deleted |

## Looser, and left so

| Test | What it no longer sees | Why |
|---|---|---|
| All of exact recovery | "Runs for long, and can have no snapshot" | Load alone causes it. But it was F979's only warning |
| `own_files_follow_their_actor.py` | One actor with SQLite may have no checkpoint | The engine had stopped pickling it. Its answers are checked as before |
| The drain's count of backups | A copy that is still being made as the node leaves | A busy backup looks the same. The drain with one copy would lose data |
| A child that closes what no image holds | That the descriptor was an obstacle | The pickles by which it could tell are gone |
| `K2`'s drain | It is expected to fail again | The engine got worse there, and the known issues say so |

## As strict

- **Waits and set-up.** K75's 40 s, since a timeout is not its symptom and a pass fails it. `long_runs.py`, the batch of 20,000, R7's running alone, the libraries' first snapshots, the rotated log, and the hooks that count pickles: none changes the fault or the answer.
- **Stalls that a cut may find.** K54, K255 and the streamed command are killed at the same place.
- **Two deleted tests** asserted mechanisms that were removed on purpose: leaving a large actor to its history, and turning to pickles.
- **Other ways to the same obstacle:** snapshots off for the large file, and `saves=False` in the closed conversation. A command of unknown outcome now sends a request, since its changes to files are made once, which F865's program checks.
- **Stricter:** F800's eight cases, a pool's work that must now be exact, the faults at full size, and the reading of a driver's output.

Three later changes were read too. `stalling.py` and the twins' placement are as strict. The test of what the main job notes no longer sees a routine snapshot that is declined for the benchmark's own thread, and still sees any cut.

## A replay's copy of a note

`make chaos` once reported two holders of one bundle, twice in one run. Each pair was one note, equal in its task, its times and its node, in two workers' diaries. A replay is given the recorded clocks and worker ID, and a warm worker has a diary of its own.
The checker now skips a pair that is equal in every field. Two tasks, or two real runs of one, still differ.

## A second reading of changed tests

The reader wrote none of these changes, and ran no test. The comparison is with release `9dd278cd`.

### Existing tests

No file of the chaos checker, the model or the simulator's oracle changed.

| Change | As strict? | Why, or what to change |
|---|---|---|
| `test_generators`: `StopAsyncIteration` | Yes | It checks the error and the exact type of its cause |
| `test_jobs`: a link marks the first attempt | Yes | Same signal, same assertion |
| `conftest`: forgets the last cluster | Yes | Each test starts as it did before |
| `test_bugs`: a group in place of a lock | Yes | The same programs take turns |
| `lost_command_runs_again_in_silence` | Stricter, but a check is lost | It demands the first contents. The warning "They run again" still exists, and no test names it now. Add a case that demands it |
| `pickled_actor_loses_a_librarys_setting`, `test_documents`, `test_patched` | Stricter | One must now pass, and the others check more |
| `build-wheel`, `test_released`, the Makefile, tests added to old files | Yes | No check is removed |
| `the_disk_of_a_copy_counts_too` | Yes | Same five refusals while the home has room. The old workload stays, and must now refuse nothing. That test's name says that the copy moves, which it should also assert |
| The simulator's sized disks | Yes | The measuring acts only after the new fault |
| The client's fake node, both stand-ins for `Proceed`, the runtime's blobs | Yes | They follow new messages and types, with the same assertions |

### New programs, against the cases that they came from

Without imports and docstrings, 149 are the same and 30 differ. 37 have no case of the same name, and were not judged.

| Program | As strict? | Why, or what to change |
|---|---|---|
| `rolling_window_of_small_values` | **No** | Batches of 50 are another workload than single puts. Restore the single puts, and keep batches as a second case |
| `boxed_refs_make_lineage_endless` | Yes | It counts in place of timing: 25 steps of 60 may run again, about 1 s of work, where 5 s were allowed. The bug runs all 60 |
| `shard_is_left_on_spot_machines` | **No** | It reads more results, but the script has fetched them all before, so a cache may answer. The case read one that was never fetched. It also passes if no result was accepted. Restore `first` and its 15 s limit, beside the new check |
| `threads_make_a_folder_too_many` | **No** | 4 attempts for 12, so two of the six moments of the kill are never tried. Restore 12 |
| `copied_tree_with_links_fails`, `moved_folder_lands_inside_itself` | **No** | With 30% of the files the copy may end before the kill. Restore 2,000 and 5,000 |
| `dead_searchs_trials_hold_every_core`, `tools/ray_libraries.py` | **No** | Limits of 70 s and 90 s became 180 s. Restore them, and mark the programs as needing spare cores |
| `own_log_loses_its_middle`, `rotation_by_ctime_drops_the_newest`, `trainer_meets_its_old_checkpoints` | **No** | 6 s for 10 leave less time for the snapshot that the bug needs. Restore 10, or wait for the snapshot |
| `paused_nodes_worker_keeps_a_lock` | **No** | A pause of 10 s for 15 may end before the next attempt meets the lock. Restore 15 |
| `contended_hdf5_task_fails_after_deaths` | **No** | One turn in place of 150 s. The bug is open. Make the long run the default before calling it fixed |
| `full_gpu_machine_strands_work_silently` | Yes | The disk must be named within about 33 s, where 38 were allowed |
| `many_open_files_stall_replies` | Stricter | It adds a death |
| Both `finished_search` programs | Yes | The script now waits for its kill |
| The other 14 | Yes | Layout, messages, the place of shared code, or an unused option |

### Checks that were loosened earlier

| Check | Still looser? | The smallest change |
|---|---|---|
| `9a1ccd83`, chaos | Slightly | The old check was wrong, since a replay repeats its note. Two different tasks are still caught. A replay beside its own first attempt is not. Add the real life and times, unrecorded, to the note, and judge equal notes by those |
| `7f825a16`, R22 | Yes | Any hang is excused, and only the first error of the list is matched. Print the symptom only if every error is a known one, and count a timeout only with evidence that the replay diverged |
| `86ab9cc3`, fleet | Yes | `forget_runs` drops repeats too. Have it put back all but the first run of each owner and number |
| Tests of exact recovery | Yes | Take "runs for long, and can have no snapshot" out of `OF_SLOWNESS` in `tests/recovery/testbed.py`. Excuse it only in tests that set up an obstacle, by that obstacle's words |

### What was done about it

Every workload above is restored, but for that of `contended_hdf5_task_fails_after_deaths`.
The limits of 180 s in the programs for Ray's libraries stay, the lost check of a warning has no successor, and the four earlier checks are still looser.

## A third reading, from `5b4d25da` to `dc04cc2b`

The limits of Ray's libraries, the chaos checker's stays and the fleet's repeats are restored. R22's program excuses only its three known errors, but still any timeout. `OF_SLOWNESS` is still looser.

A reader who wrote none of the changes found each as strict or stricter, but for these:

| Change | What was done |
|---|---|
| Three tests demanded the wait that [S1609](bugs/S1609-majority-waits-for-a-voter.md) removes | They demanded it of folders that were copied, and have their first form again now that the seal is gone |
| The model's moves always break the seal | What that hides is S2200, which has programs |
| A newcomer's first sync in the coordinator's tests took 1 ms | Restored |

Another reader took the changes after `dc04cc2b`. These are **still looser**:

| Test | The smallest cure |
|---|---|
| `missing_folder_is_missed_after_a_checkpoint.py` no longer lists `*` | Keep the original as a program of F1533. Done: `lost_folder_is_listed_in_part.py` |
| `twins_go_on_to_the_same_new_name.py`, open again, has two steps for five, and one death for two | Restore both. Done |
| `traced_sweep.py` leaves DuckDB out of every failing sync | Exempt only its syncs at closing. Done: none is exempt, and its own words, "fsync failed", count as an error |

## Two new expected failures, which nobody else has read

| Check | What it now excuses |
|---|---|
| `fifty_deaths_jam_the_leader.py` | Nothing any more: N861 is fixed, and the program is as it was at `5b4d25da` |
| The chaos checker | The warning that a full disk had no room for a cut (R540). The task `witness` got it twice in one run. The output now waits for room, and the excuse is gone |

## A listing of threads

`test_inheritance.py`'s test that reading takes no cuts listed its worker's threads, and would raise if one ended meanwhile. It now passes over such a thread. The one that takes cuts never ends.

## A disk that was full from the start

`put_needs_room_on_its_own_node.py` showed [S2804](bugs/S2804-tiny-disk-takes-its-shard-back.md), and not S2461. It is kept unchanged, as `tiny_disk_keeps_taking_its_shard_back.py`. The program of S2461 now has a disk of 160 MB.

## Twenty-seven thousand files in 40 s

`many_small_results_stop_shard.py` (S5) wanted its results within 40 s, which is the time that a busy disk takes to write their files. At a load of 65 that took 29 s, and 45 s at `5b4d25da`, at an even pace (one run each).
It now waits for as long as each 40 s bring 3,000 more files, and then as before. The bug wrote none. A slowdown of up to five times would now pass.

## Holders that had yet to run

`test_a_group_that_one_node_is_saving_up_for…` took two tasks to hold every core from the first report that none was free. But a task lends out its cores whenever its worker waits for a value, and a new worker does so for its modules: twice, for 40 to 120 ms each, in the first second.
The group could take them then. The test now waits until both tasks' code runs. Its assertions and limits are the same.

## Five programs that failed at `e4ba784f`, whose marks nobody else has read

`tensorboard_points_written_twice.py`, `racing_threads_store_twice.py`, `script_dies_as_it_ends.py` and `waiting_actor_goes_before_a_displaced_one.py` got wrong answers in a whole run, and are now expected to fail now and then.
`put_needs_room_on_its_own_node.py` passed unexpectedly, and is no longer strict. None was traced.

Two more failed in that run, and are unchanged: `test_more_tasks_than_processes_meet_at_a_barrier` counted 41 processes, and `call_after_an_output_snapshot_loses_its_arguments.py` ended before its verdict. The wide queue took 25 minutes.

## Four tests that assumed when a snapshot is due

Snapshots are paced by what the last one cost, and a step of over a second may have a savepoint. Each of these failed on a slow machine with the engine in the right.

| Test | What it assumed | Now |
|---|---|---|
| `outgrow_fallback`, for `large_input_removed.py` and six more | No image falls amid its 30 calls. The next was then over 90 s away | Images are held off until the calls have ended |
| `call_after_an_output_snapshot_loses_its_arguments.py` | A savepoint is due within 400 sums. One of an earlier call passed too | The call lasts until the kill, which waits for a savepoint of that very call |
| `test_an_actor_has_snapshots_with_a_database_open_and_none_with_each_reply` | Its last call takes under a second | With paced snapshots off, three calls in a row must have none |
| `test_a_submitted_script_goes_on_from_its_middle...` | No savepoint precedes the script's second line. This cause is inferred | There can be none until then, as in its neighbours |

`tensorboard_points_written_twice.py` now also asks for one file. It and `script_dies_as_it_ends.py` are fixed, and have lost their marks.

## M7's folder is in memory

`get_beyond_the_store_is_quadratic.py` judges the node's computing, but spent 110 s syncing its 20,000 files and 80 s removing them, of a limit of 240. Its folder is now a `tmpfs`, and it takes 38 s. The workload and the bound are the same, and the cost that it compares with has fallen, so the bound is tighter.

## A chain of brief tasks

`stop_misses_chain_of_brief_tasks.py` gave 30 s to its first 50 links, and failed at that twice. Each took a snapshot for its `unrecorded()`, and a third of a second, at `5b4d25da` too. So they were not brief either. They now say `saves=False`, which makes them harder for `stop` to catch, and it waits for each.

## A search that dies four times

`test_a_submitted_search_that_keeps_losing_its_process_says_how_to_go_on` gave 60 s to four lives of a script, each of which imports Tune twice and PyTorch once. Nothing promises that speed. It now waits 60 s for each death, and then for the job's end, by `upwell wait` in place of `submit --wait`. Its script and its assertions are the same. The engine's own share of the time was [R2751](bugs/R2751-each-load-searched-every-library.md).

## Two tests that assumed a rate of snapshots

| Test | Why it was wrong | Now |
|---|---|---|
| `test_overlapping_calls_add_to_a_map_once_and_see_what_others_wrote` | It takes some 800 cuts, and had 50 s for forty calls and 120 s in all. On a crowded machine it took 102 s at `5b4d25da`, and 94 s beside that with today's code | Each reply has 50 s, and the whole has 600. The calls, the two deaths and the assertions are the same |
| `threads_pwrite_to_the_wrong_places.py` | A thread's write may rest on a race, so its 400 writes take some 200 cuts. It had 40 s for all | It gives up once the file has not changed for 40 s |

## Two programs that assumed a speed

Both failed in CI, and fail under a limit of 0.6 cores.

`memory/reply_waits_for_room_for_ever.py` gave its call 8 s, which had to cover the actor's start and an image of 60 MB. The 8 s now begin when the node says that it has no room, as it did with the bug too.

`memory/stuck_backlog_grows_without_end.py` gave a node that swaps 40 s for the other jobs and 100 s for the backlog. At a load of 70 those take 30 s and 105 s, as they did at `5b4d25da`. Some of the other jobs must now end in each 40 s. The backlog is waited for while work is being done, and fails after 10 s of none.
It also took two seconds without growth for the producers' stop, though a busy node's size swings by more than the 5 MB that are then allowed. The node must now be idle too.

Two open programs of R1908 also name `FileExistsError` as a symptom, which one has shown.

## A fourth reading, from `12cf5092`

The reader wrote none of the changes. "Seen" means that the new test was run with its bug back. The other verdicts rest on reading.

| Change | As strict? | Why |
|---|---|---|
| M7 in memory | Yes, seen | The first release took 76.1 s against 3.0 s, where 30 were allowed |
| `call_after_an_output_snapshot_loses_its_arguments.py` | Stricter, seen | With R601's fix taken out it got -1, twice of two. The old program never came to its kill, in its one run |
| `stop_misses_chain_of_brief_tasks.py` | Yes, seen | With O422's fix taken out, the chain went on |
| An actor with a database open | Yes | Another actor, with a cut at each reply, always showed one step to replay. Three are demanded |
| `outgrow_fallback`, the script that goes on from its middle, the group that is saved up for | Yes | Only the way to the trigger has changed |
| The search that dies four times, overlapping calls on a map, `threads_pwrite…`, `reply_waits_for_room_for_ever.py` | For answers and hangs | Each wait still has its limit, but their sum is larger, so a slowdown shows later. No speed is promised there |
| `tracer.py`, which this page had left out | Yes | It was blind to the thread that syncs again, and so blamed a right engine. A sync must still be seen |
| `put_needs_room_on_its_own_node.py` | Yes | The old program is kept, but for its heading |
| The chaos checker's stays, since `5b4d25da` | Stricter | A replay notes its real times, and equal notes are no longer excused |
| Marks taken off, cases added, and two queues for the disk | Yes | |
| `admission.py` | Yes, for each test | But tests now meet less load by accident, which had found real bugs. Its wait had no end, and now has |
| `stuck_backlog_grows_without_end.py` | For answers and hangs | Use of the processor had counted as progress. The other jobs must now show results. For the backlog it still does, so a node that spins is caught only at 240 s |
| `many_small_results_stop_shard.py` | For answers and hangs | The bug saves nothing, so it fails after 80 s. It is **looser on speed**, by up to five times |
| `warm_task_crashes_at_its_marker_for_ever.py`, which waits for a call where it slept | Yes, seen | It gave a wrong key at `12cf5092`, twice of two. Its first form passes with the fix too, four times of four |
| Two programs of R1908 | **No** | They excuse `FileExistsError` too. It is traced, and its known issue names it |

The numbered promises have the same words as at `9dd278cd`, but for B9 and N2, which promise more. The guarantees gave F1414, F121, K54, L7, R1406, K4 and K7 as limits, and now name them.
What remains of K2354 and S1609 was in no list, and is now. The specification still had the wait that S1609 removed.

## Fifty deaths, expected to fail now and then

`fifty_deaths_jam_the_leader.py` keeps its limits and workload, but a stall of over 30 s is now a listed symptom of [N1](bugs/N1-jammed-leader.md), if every simulator then goes on. So CI no longer guards that bound.

Three long programs, U2's, U7's stuck backlog and `scratch_folder_loop`, now run with the heavy ones. They meet less load there.

## A threaded actor at its marker

`test_waypoints.py`'s threaded actor died in 10 runs of 24 at a load of about 100, as often at `12cf5092` as after it, and in none of six once that had fallen. That is [R1908](README.md#bugs). That one death, with its warning, is now an expected failure there. Wrong keys still fail it.

## One rule for classes

[The rule](bugs/C1611-class-has-another-versions-attributes.md#one-rule) changes the right answer of these. None was right in 0.2.0.

| Test | Now |
|---|---|
| `stored_configs_all_take_the_last_rate.py` | Demands plain Python's answer with a hint, and its former one without |
| "a class that came with a constructor's argument" in `test_callers_code.py` | The same answers, for an actor that names the class. `test_class_versions.py` has one that does not |
| `used_attribute_is_never_updated.py`, `used_global_is_never_updated.py` | Unchanged, and strictly expected to fail, with the warning |
| `alike_class_replaces_the_one_in_use.py` | Unchanged, and strictly expected to fail in its second half only |
| `upgrade_replays_a_class_by_new_rules.py` | Unchanged, and strictly expected to fail. A new program does the same for 0.2.0 |

## Restored for 0.3.0

These have their first limits and workloads again, and passed once each at a load of 50 to 100.

| Test | Restored |
|---|---|
| `fifty_deaths_jam_the_leader.py` | As at `5b4d25da`, with no mark |
| `many_small_results_stop_shard.py`, `stuck_backlog_grows_without_end.py`, `reply_waits_for_room_for_ever.py`, the search that dies four times | As at `5b4d25da` |
| `test_overlapping_calls_add_to_a_map_once…`, `threads_pwrite_to_the_wrong_places.py`, `stop_misses_chain_of_brief_tasks.py` | One limit for the whole, and not one for each step |
| `boxed_refs_make_lineage_endless.py` | 200 steps and the bound on time, beside the count |
| `contended_hdf5_task_fails_after_deaths.py` | 150 s of turns |
| `shard_is_left_on_spot_machines.py` | No machine joins before the results are read |
| The simulator's copy on a full disk | It also asserts that the copy moves |

These could not be restored, since the first check was wrong.

| Check | Why it was wrong | Its successor |
|---|---|---|
| The drain's count of backups | A busy machine's backup may be a learner for a moment | `a_drained_node_leaves_only_once_every_shard_has_its_backups_elsewhere` counts them in the simulator, as the node exits |
| "Runs for long, and can have no snapshot" | A busy machine can make any call with threads last 10 s | It is excused only for threads. Any other obstacle, such as F979's file, fails a test of exact recovery |
| `own_files_follow_their_actor.py` | No image holds a database on a machine's own disk, and since K4 an actor has pickles only if it asks | The case `Database pickle` must have a checkpoint |

[C2459's fix is undone](bugs/C2459-tasks-ignore-chdir.md#undone), so its two programs and two cases of `test_callers_code.py` now demand the directory of `init`, as in 0.2.0 and Ray. They also read each later folder by its path.

`childs_call_is_made_twice.py` demands what it did. Its expected failure is now strict, and is the error with the item there once.

`checkpoint="every_call"` [now takes snapshots](bugs/R1406-processors-counter-and-generator.md#every_call). So the tests that used it say `"pickle_every_call"`, which is what it did, and are otherwise unchanged.
All were first run as they stood. Those that failed asserted a pickle, a hook or a warning of one, but for `image_imports_from_a_taken_name.py`, whose snapshot waits for a machine that fits. Three parametrized tests have both, and `reply_waits_for_room_for_ever.py` keeps the old word.

Nine programs of open hangs and errors failed 8 runs of 8, and are now strict. These passed at least once in four to eight runs, and are not: M2's, F258's, R278's, R22's, S2804's, and M2502's displaced group. S2461's has passed before.

`test_released.py`'s task and script, and the unseeded rollout of `test_hard_cases.py`, make calls that differ on purpose, to test how those are matched. They now ask for `on_divergence="warn"`, which was their default, and assert what they did.
## A replay that differs raises

[That decision](raising-on-divergence.md) changes these right answers.

| Test | Successor |
|---|---|
| In `test_divergence.py`, `test_replay.py`, `test_generators.py` and `test_crashes.py`, those of work that goes on after it differs | The same assertions with `on_divergence="warn"`, and one for the default, which must raise with each call applied once |
| The cold cache that asks for more, and the wrong reply that is taken back | They tested refutations. Each must raise, with no call added and no other's reply given |
| Ten of the matcher's own, on keys and refutations | Deleted with those. The rest stay |
| The simulator's unseeded tasks, and three of the chaos load | They ask to go on, so the workloads are the same. The scenes that asked to fail now take the default |
| `test_unsaved_changes.py`, and F85's and F3's programs that accepted a warning | An error, and the file as it was. The first keeps its warning under `"warn"` |
| The file that is too large to keep; `test_drawn_rows.py`'s commit to a WAL that is removed | An error that names it, with the rows there once |
| Open programs of R1403, R540, F11, F12, F13, F85 and G2008 | Their symptom is the error alone, so the old wrong answer fails them |
| Two cases of `lone_transaction_is_rolled_back.py`, whose statements give other results when they are run again | An error, and no row committed |
| The task that ends its worker amid a bundle, and `brief_task_killed_runs_once_more.py`, which count their attempts by an append | The same with `"warn"` |
Three programs pause a worker at its own write or save, which no longer come once [the node makes appends](node-appends.md): `thawed_task_appends_in_the_act.py`, `thawed_task_appends_after_its_save.py` and `equal_line_passes_for_an_unwritten_one.py`.
Each now calls `make_own_appends`, and is otherwise unchanged. The node's path has `equal_line_beside_the_nodes_append.py`, the unchanged `thawed_task_appends_again.py`, and the tests in `runtime/src/appends`.
An output that can have no cut [now fails its step](no-wait-gives-up.md), so `test_inexact.py` has become `test_obstacles.py`. Its obstacle is now 2,100 native threads, since a snapshot holds the earlier one.

| Test | Its successor |
|---|---|
| `test_it_warns_and_its_replay_fails_before_a_second_version_takes_effect` | `test_a_task_fails_before_anything_takes_effect`: not even a first version does. `test_one_that_may_diverge_goes_on_with_a_warning` has the warning |
| `test_a_threads_change_beside_one_endless_operation_goes_ahead_with_a_warning` | `..._fails_its_task`, and the folder is not made |
| `test_what_was_in_one_tasks_way_does_not_count_against_the_next` | The same, with `on_divergence="warn"` |
| `test_one_that_always_crashes_still_fails` | The same. Its replay differs, so its error is now `NondeterminismError` |

## A lost folder's error

`missing_folder_is_missed_after_a_checkpoint.py` and `lost_folder_is_listed_in_part.py` demanded `FileNotFoundError`, which code [takes for an absent file](bugs/F1533-missing-folder-comes-back-empty.md). Each now demands `RuntimeError`, and is otherwise unchanged.

`test_a_call_that_was_cut_short_adds_to_a_map…` sets up an obstacle, and its replay lasts six seconds. So it excuses "runs for long" by that obstacle's words, as 0.2.0 did by any.
A second reading found the two programs of F1533 that now demand `RuntimeError` as strict as before.

## A connection with no key

`kept_connection_shows_a_lost_native_draw.py` took a connection on which nothing was sent for an empty key. A replay now connects, finds that it would send another key, and [turns to its cut](bugs/R3201-send-showed-a-lost-draw.md#a-native-draw-on-a-python-socket). So the program counts only what was sent, and still fails for any second key, or for none.

## A fifth reading, from `5b4d25da` to `5d9658f3`

It took the changes that had had no second reader. The reader wrote none of them, and the verdicts rest on reading.

| Change | As strict? | Why |
|---|---|---|
| `on_divergence="warn"` in `tests/released` | Yes | It was the default of each release that begins that work, and no assertion has changed. `inputs.py` keeps the default, so a replay that an upgrade makes differ still fails. No test has an old release's work that differs under the new default |
| The same for the unseeded rollout of `test_hard_cases.py` | Yes | The seeded one keeps the default |
| The excused warning in `test_inputs.py`'s test of a map | **No**, and put right | It excused any warning that names that obstacle, such as that of a recovery without it. 0.2.0 excused only "runs for long". It now needs both |
| The chaos checker's stays | Stricter | Equal notes are no longer excused, and a replay notes its real times |
| The three noisy tasks of the chaos load | Yes | Their option was the default. But `rollout` has it for its seeded runs too, and no task of that load differs under the new default, so chaos never sees that error |
| `docs/specification.md` | Yes | No numbered promise has changed. N4 and the generators admit an error where they admitted a repeat |
| `docs/guarantees.md` | Yes | Two limits have become bugs. Each new admission has a bug's ID, or is the user's choice. What it says of `"every_output"` was false for files ([R4300](bugs/R4300-every-output-missed-files.md)) |

It also tried the last mends of each area with new programs.

| Mend | Outcome |
|---|---|
| A savepoint for the first prints after a native draw; a private node's prints | Right through 20 kills |
| Native files of an actor that ends itself | Right beside OpenSSL, BLAS, PyTorch and DuckDB. Beside a thread the file was unreadable, as F2704 said |
| What a job writes unrecorded, through a link, or to ignore; a crashing task's fork | The programs that had found them are right, or raise with one line written |
| A threaded actor's writes are compared | Right under a lock. With none, appends to one descriptor were doubled and lost, as in 0.2.0 (F4304) |
| The node keeps a file open for deferred appends | A script that had just been appended to could not be run, 13 times of 100 (F4305) |
| A restored child's doubted bytes, cuts past a waiting client, early finalizers, runs of Tune, and F2709 | Only read. Nothing was found |
`conversations_after_native_draws.py` first had keys that follow answers. That fix was withdrawn, so those are now in the open `answered_connection_shows_a_lost_native_draw.py`.
`test_so_does_code_whose_fork_has_appended` is no longer skipped with no cluster, and is otherwise unchanged.

## Jobs stay listed

`test_stopping_a_job_ends_its_script_its_tasks_and_its_actors` demanded that a stopped job's ID be gone from `upwell list jobs`. [Jobs now stay listed](jobs.md), so it demands that the job be `past` and `stopped`, on no node.

## Threads without cuts

The warning that work "spends N% of its time on snapshots" is [new](escapes.md), and a busy machine can bring it about. So `tests/recovery/testbed.py` counts it among the warnings of slowness.
`test_whatever_is_missing_names_upwell` demanded that `ray.util.collective`, `JobSubmissionClient`, `list_actors` and `core_worker` be refused. [They work now](frameworks.md), so it asks for a neighbour of each that is still missing.

`test_only_their_owner_can_read_logs_images_and_backups` had its threaded actor's memory saved by the cuts that all such actors had. That now returns an `id`, which brings them. Its assertions are unchanged, and one still checks that the memory is on the disk.

A second reading finds these last four as strict as they were.

## A sixth reading, from `5b4d25da` to `03dee403`

The reader wrote none of the engine.

| Change | As strict? | Why |
|---|---|---|
| `test_siblings_share_an_image…` | **No**, and put right | Its actors had lost their state in C and their generator, and made one call after the kill, not five. Its bound on size is still a fifth, and is now of the first delta, which is what a sibling stores |
| `test_obstacles.py`, for `test_inexact.py` | **No**, and put right | Outputs beside a GPU still leave without a snapshot, and no test had a replay cross one. The old assertions are back, with a file that calls itself a GPU |
| `chaos/` | Yes | As the fifth reading found |
| The guarantees and the specification | Narrower in three places | B1, B4 and B7 hold in a worker from when others could know (N8), as the design allows. So an actor's reply and a generator's item are no longer said to be saved before any read. A job's actors end with its script (D49). B9 is still called broken |
| The simulator's audit waits for workers that run ahead | Yes | Only while tasks still start, and all must be collected afterwards |
| `test_code_that_crashes_on_a_draw_gets_past_it` | Yes, for its answer | It now demands one warning, where there was none |
| `test_binary_appends.py` | Stricter | |
| `test_full_network.py`, on another rig | Yes | The same links, loads and assertions |
| `test_workers_ahead.py` has no periodic savepoints | Yes | No assertion has changed. A savepoint that falls due in a stall is now left to the observer |
| `test_two_jobs_are_parted…`, which is new | Its assertions are | Its load was changed three times, to avoid a replay that sleeps again and a core that is lent at a savepoint |

## A kill beside a child that has made a call

The cases "after a snapshot" of `test_childrens_calls.py` took the last snapshot to be the one at the child's change. But another follows that change, and under load it may come after the child's call.
The task then ends rightly, with no error, or the child gets `SessionLost` in the middle of its call. With a pause of up to 2 s ahead of the kill, about half of 54 runs went one of those ways. The call was made once in each that was counted.

Those cases now kill up to five parents, until one is refused. Each kill must leave exactly one call, and one must bring the same error as before. The other cases still have one kill.

At first the child also swallowed `SessionLost`, which a reading found looser. It no longer does, so a snapshot in the middle of its call can still fail the test. That symptom has a program of its own, `restored_child_loses_its_session.py`.

## A commit in doubt

`test_rows_with_drawn_keys_are_added_once[Plain-wal-commit]` expects an error because the WAL has gone. It left that to its own connection being the last to close. Once, at a load of 83, the WAL stayed. Its frames showed the commit, and the call went on rightly, with each row there once.
The test now empties the WAL ahead of the kill, and its assertions are the same. With another connection held open, the old form fails and the new one passes.

## A licence that was kept

`evicted_task_misses_its_interrupt.py` kept one licence of six, once, at a load of 115. **The cause was not found.** It gave its tasks 15 s to start, and one that is interrupted ahead of its `try` rightly keeps its licence.
On one crowded core only one of six had started by then, or none, and it passed all the same. So it now waits until all six licences are taken, and then for the same 15 s.

The other suspect was the 10 s that an evicted task has to return in. Twelve tasks whose new workers took 6 to 25 s to start all gave their licences back.

## A reading of the last changes

| Change | As strict? | Why |
|---|---|---|
| `hot_loop_loses_its_machine.py` waits for its kill | Yes | A task that had finished left nothing to check |
| `test_one_that_always_crashes_still_fails` | Stricter | It gains a case |
| The commit in doubt, and the licences | Yes | Each only makes sure of its starting point |
| The kill beside a child | **Looser in one point**, and since put right | Each kill still demands exactly one call. For a while the child swallowed `SessionLost`, which now has a program of its own |
| `test_full_disk.py` | Yes | It waits for the words that it had demanded at once |
| `stop_misses_a_waiting_shard.py` | Wider by one outcome | It also takes status 1, if the command says that the job was stopped and nothing is left |
| `small_values_kill_a_node_in_tmpfs.py` | **Looser** | A slow release of room is now an expected failure (M6801). A death or a loss still fails it |

## A second stop with nothing left

`stop_misses_a_waiting_shard.py` demanded that the second `upwell stop` find work, and once never got its status of 0. If the shard's backup returns well ahead of its home, the learner ends by itself, and the command says that there is nothing to stop, with status 1. That order gave it in two runs of two, and the usual one in none of twenty.
The program now takes that answer too. It still demands that the learner take no more steps.

## A disk that was full a moment ago

`test_full_disk.py` stopped topping its disk up once all nodes said that it was full, and then read `upwell status`. Once that named no full disk. By reading, values that had just been dropped were deleted in between.
It now goes on topping up until both say so.

## From `60fb70e5` to `5e5f5be2`

A tester read each changed test, and found seven that were less strict. None was newly skipped or removed.

| Test | How it was looser | Since |
|---|---|---|
| `benchmarks/training` | A lost excerpt did not spoil the verdict | Put right |
| The simulator's audit of open logs | It excused every file in a run | Put right |
| `fuzz/tests/formats.rs` | The width of `depth` was not pinned | Put right |
| `test_mending.py`'s refusals | Any obstacle would do, not exactly one | Put right |
| `released/inputs.py` | It steers round R540 from 0.3.0 on | R540 has a program for that case |
| `finished_job_keeps_its_cores.py`, `test_projects.py` | Nothing showed that blocked actors end by themselves under the new default | Not checked again |

Three tests that had been loosened for 0.3.0 are as they were before. Nothing in the engine was changed for `test_workers_ahead.py` and `test_childrens_calls.py`.

These came later. The programs of O7604, O7609 and O7611 differ from the tester's in their counts and limits.
`test_mending_at_random.py` first demanded that nine in ten edits of a body be accepted, and got 227 of 257. The other 30 are functions whose old result the generator keeps, which must be refused. It now demands that every other one be accepted.
A review found that justified.

`test_unknown_outcomes.py` counted a statement's runs by an unrecorded write in its SQL function. Since F7703 a replay calls that function, so the write is made again, as any other under `unrecorded` is; in 0.3.0 it was not. The test now counts only live calls, and demands that the table has one row. Nobody else has checked that change.
