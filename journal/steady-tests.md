# Tests that failed only now and then

**The problem.** Two whole runs of about 2,800 tests each had one failure, a different one each time.

**The method.** The wide queue ran four times on a machine with three to six times as many runnable threads as cores. Each failure was then repeated by itself until its cause showed.
Nothing is ever rerun automatically.

What helped most was evidence from the one run that fails. `until` now says what its condition last saw, and a failed test or bug program lists its cluster's actors and their stacks.
Reading the tests for races found four small ones. Running them under load found all three of the engine's.

| Failure | How often | Cause | Mend |
|---|---|---|---|
| A worker's line never reached the driver | 1 of 300, and none of 3,800 without pytest | `readouterr()` reads its file and then empties it, while a thread prints | The fixture `stderr`, which only reads |
| A first call never answered | 3 of 3, with twelve actors | [K930](bugs/K930-appends-wait-for-the-writer.md) | In the engine |
| A task stood still in `dlopen` | About 1 of 8 | [K931](bugs/K931-reminder-in-dlopen.md) | In the engine |
| A replay of executors died | 3 of 40 | [L70](bugs/L70-executors-loops-given-early-turns.md) | In the engine |
| A warning where none was allowed | 3 in about 8 runs | Two warnings say only that a recovery would be slow | Tests of exactness leave those out. So they no longer show that a long step could have been saved |
| An actor that was to die in its replay lived | Once | It was pickled before the kill | It cannot be pickled |
| 20,000 saves in a row outlasted a limit | Twice, and 114 s on a quiet run | Other programs flood the same disk | One program runs alone, and one submits in a batch |
| Another cluster takes a dead node's port | Never seen. By arithmetic, some runs in a hundred | Ports began at random | They follow the clock |

**Wrong guesses.** The lost line was first put down to the node, which may hear that a step is over before it has read the step's last unfinished line. That line would then
be shown late, with the worker's next. The code allows it, but 2,000 tries aimed at it never showed it. And a probe of how near each wait comes to its limit made two tests fail by itself:
it read the PID as `support.py` was imported, which is an input to a worker.

**Cost.** The tests of deployments now follow the wide queue, which adds two minutes, and that queue has 24 processes on 32 cores instead of 28.

## The last whole run

Two tests failed in it. A preempted worker killed itself if it also had a child of the engine's, which `waitid` does not show. That failed 4 runs of 24, and 0 of 30 once mended, on a quieter machine.

`test_an_actors_children_come_back_as_they_were[Pool]` had the right answers, but its actor was replayed twice where an image was expected. That did not recur in 37 runs.
Its look at `/proc` does make cuts fail, up to 13 times in a process, but sixteen times as much looking changed nothing.

It recurred at once when images were made to fail. A pool's thread waits in `os.read` beneath a shim, and so was taken to be in a change for good. After any logged change every cut was then kept in reserve,
and the test passed only if an image came between the last reply and the kill. That frame no longer counts.

## A run that ran out of disk

A third run from a fresh clone failed in M2's program, with `OutOfDiskError`. It had begun with about 47 GB free, and 7.6 GB were left.

| What takes the disk | GB |
|---|---|
| `.venv`, of which 4.2 is CUDA and Triton | 7.6 |
| Ray, and the builds for release, clippy and tests, these last with no debug information or incremental files | 3.5 |
| The library cache, at its limit | 3.8 |
| The wide queue while its large programs run, of which M2's takes 8.8 | About 12 |
| The wide queue afterwards | About 2 |
| The other Pythons, which come last | 3.9, and their packages' caches |

That makes 23 GB at the peak, or 27 with a new cache. The run had taken 40. The rest is put down to debug information, incremental files and pip's cache, which are now off.
That is by subtraction, and was not measured. Developers' runs had been without the first two, which is why none had shown it.

**A wrong guess:** that M2's program leaks. Its 1.7 GB of calls lie on one disk three times, beside images and swap files. A node also refuses new calls unless all that share its disk could rewrite their logs, which was the other 7 GB.
The harness did leak a folder for each worker that imported it, and a whole cluster if it was killed. An outer process now removes them.

## Tests near their limits

A probe in the drivers noted what share of its limit each wait took, with two to five times as many runnable threads as cores. About thirty tests came near theirs, or had passed them.
They are marked `heavy`, and run eight at a time instead of 24. No limit or workload changed. That stage takes two minutes.

**The disk was a wrong guess here too.** A sync took 1 to 5 ms at the median under 580 MB/s of writes, and `loader_processes` was no quicker on tmpfs. It and `piped_commands` wait for a cut at each step, which is slow when cores are short.
F355's program waits for another reason: a cut that is refused for lack of permission counts as passing, and is tried about 130 times. That is not mended.

| Failure | How often | Cause | Mend |
|---|---|---|---|
| A threaded actor never answered | Once | [R987](bugs/R987-call-arrives-as-a-replay-is-abandoned.md) | In the engine |
| A killed task was a minute late | Once | It was restored into the sleep in which it awaited the kill | `tests/bugs/stalling.py`. A few programs that sleep in Python still rest on having no snapshot there |
| K51's actor missed a pulse | Once | A sleep of one second | It waits for the actor to hang up |
| The main job's trace had a line | Once | A slow run lasted until a routine snapshot, which the benchmark's own thread was in the way of | The test leaves that line out, so it no longer sees that refusal |
| Two Rust tests hung | Always | A file had been renamed | That, and a test that hangs now fails |
| R114's `killed_call_is_replayed_as_far_as_it_was_seen.py` got no answer | Once, and in none of 224 more tries | **Not known** | None |

**Not done:** building the other Pythons' wheels in the first stage. It would save under two minutes, and add 4 GB to the peak.

## One pass proves little

The next whole run failed for four causes. The first two had passed the wide queue half an hour before.

| Failure | When repeated | Mend | Afterwards |
|---|---|---|---|
| Groups that each need the whole cluster hung | 3 of 6 | The change that saved up room for them is reverted | 0 of 40 |
| aiohttp sent a request again in silence | 4 of 30 | In the engine: its last cut had found it connecting | 0 of 60 |
| Removed scratch was said to be lost | 6 of 6 | In the engine | 0 of 10 |
| The chaos checker found two holders of one bundle | Twice in 599 notes | The checker was wrong: a replay had noted the same stay again, to the nanosecond | The same records pass |

So repeat the old tests near a change, and not only its new ones. Why no earlier chaos run had shown the last one is not known.

## Hundreds of repeats

Two tests had each failed once, and then passed 36 times. It took hundreds of runs on a busy machine to see them again, and both were the engine's: [R863](bugs/R863-task-outlives-its-failed-call.md) and [K1602](bugs/K1602-joined-thread-refuses-a-restore.md).
A third failure was put down to load, and was [lost data](bugs/F1614-threads-lose-appends.md). Running the last release beside it would have shown that at once.

| Not explained | Seen |
|---|---|
| `test_a_restored_process_asks_again…` kept its savepoint, and took no snapshot | Once, at a load of 115. An idle actor may not be asked again after an image has failed |
| `test_trees[Loader]` on Python 3.10 and 3.14, `meta_learning`, and three tests of Ray's libraries ran out of time | At loads of about 100 or more |
| `test_trees[Pool]`, R22, R114 and R40 | Not repeated this time |

Older copies of two programs stop before a verdict. X4's expects one socket for each node, which now has two. N1's raises if a simulator never answers, which is [N861](bugs/N861-actor-never-answered.md): ours did so at a load of over 100.
