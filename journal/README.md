# The journal

One file for each decision: the problem, what was tried, and what failed. An entry's figures are those of its day, and
[docs/performance.md](../docs/performance.md) has the present ones. [ARCHITECTURE.md](../ARCHITECTURE.md) explains the terms, and most entries use [older names](older-names.md).
*The main job* is [a training run](../benchmarks/training/README.md), and P1 to P5 are [the five promises](../docs/guarantees.md).

## Begin with these

| The decision | Instead of |
|---|---|
| [Shards talk by letters that both ends log](letters-between-shards.md) | Retries and fences in every protocol |
| [A job moves whole, and only a shard at home runs anything](jobs-move-whole.md) | Running a dead node's work at its heir |
| [Every backup has all that is saved, at every moment](replicating-a-shard.md) | Snapshots that are used at once, and learners that draw level by themselves |
| [Large values are copied beside the log, or kept as lineage](blobs-beside-the-log.md) | Small saves that wait behind them |
| [Overflow stays in a district](districts.md) | Every node asking every scheduler |
| [The loss of a shard is final](lost-shards.md) | Going on from a shorter log |

[The bugs](#bugs) are listed last, by subject.

## All the rest

**Logs and disks.** [One log for all of a node's copies](one-log-on-disk.md) · [how it is written](log-writes-and-syncs.md) · [two marks on it](two-marks.md) ·
[running ahead of it](running-ahead.md) · [workers that do, behind the gate](workers-run-ahead.md) ·
[large tables](large-tables.md) · [damaged blobs](damaged-blobs.md) · [shared memory](shared-memory-lifetimes.md)

**Membership.** [Councils of voters](councils.md) · [old disks](old-disks.md) · [failure detection](failure-detection.md) · [sick machines](sick-machines.md) · [where copies go](copysets.md) ·
[broken links](broken-links.md) · [draining](draining.md) · [rehearsing a handover](rehearsing-a-handover.md) · [shutdowns](shutdowns.md) · [how a driver follows its shard](driver-failover.md)

**Replay and recovery.** [Recording inputs](recorded-inputs.md) · [a net under that](the-net.md) · [a gate for its outputs](output-gate.md) · [What a checkpoint holds](actor-checkpoints.md) · [a job's own files](own-files.md) · [a worker's end](a-workers-end.md) · [open files by identity](open-files-by-identity.md) · [a change of disk](a-change-of-disk.md) · [appends by the node](node-appends.md), and [what holds them back](holding-back-appends.md) · [The node's time for a step](node-time-for-a-step.md) · [native code's files](native-files.md) · [a fault at every system call](sweeps.md) · [changes that no tape has](covered-changes.md) · [locks that outlive their holder](reserved-locks.md) · [state outside the instance](state-outside-the-instance.md) · [which pickles to trust](trusting-pickles.md) · [state in libraries](state-in-libraries.md) ·
[PyTorch in one](pytorch.md) · [when to take one](pacing-checkpoints.md) · [old actors](old-actors.md) ·
[long histories](long-histories.md) · [overlapping calls](overlapping-calls.md) · [comparing values](pickle-digests.md) · [comparing code](code-fingerprints.md) ·
[images of a whole process](process-images.md) · [state goes with the output](state-with-outputs.md) · [a cut in reserve](reserve-cuts.md) · [one door for the rest](one-door.md) · [no wait gives up](no-wait-gives-up.md) · [no output without one](no-output-without-a-cut.md) · [threads without one](escapes.md) · [escapes by default](escapes-by-default.md) · [state for hooks](state-for-hooks.md) · [and a task's](task-turns.md) · [deltas of one](cuts.md) · [a failed call is unwound](unwinding.md) · [its children](process-trees.md) · [their changes to files](child-changes.md) · [their stores to maps](childrens-stores.md) · [one base for siblings](shared-bases.md) · [and a delta from it](first-snapshots.md) · [checkpoints that keep up](checkpoints-that-keep-up.md) · [climbing to full size](climbing-to-full-size.md) · [recomputing without a storm](recovery-lane.md)

**Scheduling.** [Who runs next](who-runs-next.md) · [idle cores](idle-cores.md) · [crowded nodes](crowded-nodes.md) · [who goes first there](favourites.md) · [full nodes](full-nodes.md) · [recovering by free memory](recovering-by-free-memory.md) · [spreading again](spreading-again.md) · [machines that have left](departed-nodes.md) · [when a queue spills](spilling-by-expected-wait.md) · [what is brief](one-cost-model.md) · [bundles](bundles.md) · [blocked tasks](blocked-tasks.md) ·
[backpressure](backpressure.md) · [a budget for memory](memory-budget.md) · [placement groups](placement-groups.md) · [GPUs](gpus.md)

**Speed.** [One death, here and on Ray](one-death.md) · [The first version's figures](baseline.md) · the cost of [a task](cost-of-a-task.md), [a step](cost-of-a-step.md) and
[a save](cost-of-a-save.md) · [what a step costs its workers](a-steps-way.md) · [appends without Python](appends-without-python.md) · [what is left in workers](what-is-left-in-workers.md) · [round trips](round-trips.md) · [blobs with their records](attachments.md) · [large values](large-values.md) · [cheap inputs](cheap-inputs.md) · [when to flush](one-flush-deadline.md) ·
[a busy node](a-busy-node.md) · [the guided build](guided-build.md) · [the main job in turn](main-job-in-turn.md) · [at the freeze](main-job-at-the-freeze.md) · [its slowest calls](the-slowest-calls.md) · [blobs' files](reusing-blob-files.md) ·
[other workloads](other-shapes.md) · [pickling](python-pickling.md) ·
[who reads a socket](client-threads-and-sockets.md) · [connections between nodes](connections-between-nodes.md) ·
[threads for sockets](io-threads.md) · [placing wake-ups](placing-wake-ups.md) · [actors keep their cores](actors-keep-their-cores.md) · [handing results over](handing-results-over.md) · [thread priorities](thread-priorities.md) · [sharing a core](sharing-a-core.md) · [which fast paths pay](pruning-fast-paths.md) ·
[what exact recovery costs](cost-of-recovery.md) · [simulators and endless loops](snapshots.md)

**Fast paths that were deleted, since they gave wrong answers.** [Bookings](bookings.md) · [hotlines](hotlines.md) · [exclusive sessions](exclusive-sessions.md) · [kept children](kept-children.md)

**Scale.** [Each failure, with and without its defence](failures-of-scale.md) · [200 real nodes](crowds.md) · [rests, and images that go by work](rests-and-images.md) ·
[what every node wants at once](popular-things.md) · [when the network is full](congestion.md) · [large values in pieces](flow-control.md) · [nodes that tipped over](parcels.md) · [overflow that lasts](standing-credit.md) · [replaying on a crowded machine](crowded-replays.md) · [128 and 480 nodes with pickles](runs-before-images.md)

**What users meet.** [A job keeps its code](a-job-keeps-its-code.md) · [what was under way at a death](unknown-outcomes.md) · [`import ray`](ray-under-its-own-name.md) · [Tune and RLlib](rays-libraries.md) · [streams and cancellation](streams-and-cancellation.md) ·
[results that a kill could overtake](overtaken-results.md) · [full disks](full-disks.md) · [replays that differ](divergence.md), and [why they raise](raising-on-divergence.md) ·
[a `get` that stops at an error](first-error.md) · [when a driver's actors end](ending-a-drivers-actors.md) · [scripts as jobs](submitted-scripts.md) · [jobs' names, output and metrics](jobs.md) · [exact output](exact-output.md) · [mending a paused job](mending.md) · [outliving an allocation](parking.md) · [sharing a cluster](sharing.md) · [RL frameworks](frameworks.md) · [installing packages](environments.md) ·
[debugging in one process](one-process-debugging.md) · [watching](watching.md) · [replay under a debugger](replay-under-a-debugger.md)

**Running it.** [Keys and addresses](cluster-keys-and-addresses.md) · [`upwell up`](local-cluster.md) ·
[Slurm, Kubernetes and wheels](deployment.md) · [node logs, spot machines and jobs' progress](operating.md) ·
[what a panic costs](panics.md) · [pinning the formats](formats.md) · [opening what a release has stored](upgrades.md)

**How it is checked.** [The seeded simulator](simulator.md) · [simulating the real client](one-client.md) · [model checking](model-checking.md) · [real faults](real-faults.md) · [real libraries](library-workloads.md) ·
[failures that came and went](failures-that-came-and-went.md) · [a steady suite](steady-tests.md) · [a short suite and a long one](two-suites.md) · [what is left before speed work](left-before-speed.md) · [tests on a starved machine](tests-on-a-starved-machine.md) · [fuzzing](fuzzing.md) · [simulating 2,000 nodes](simulating-at-scale.md) · [how the main job is timed](main-job.md) · [the promises, from outside](audits.md) · [the last check](last-check.md) · [what testers found](testers-finds.md) · [leads in plain use](leads-in-plain-use.md) · [Python's own tests](pythons-own-tests.md) · [changed tests, read again](changed-tests.md) · [a short manual](a-short-manual.md) · [layers in the Python package](python-layers.md)

**Measurements of earlier engines.** [Against Ray](first-comparison.md) · [2,000 simulated nodes](first-scale-runs.md) · [the first climb to 1,968 real ones](first-climb.md) · [the next, with images](full-size-runs.md) · [long runs](long-runs.md) · [where the time goes](where-the-time-goes.md)

## Bugs

One file for each: how it showed, its cause, its fix and its tests. [The early ones](bugs/early.md) have no ID, and share a file. [What the fixes cost](cost-of-the-fixes.md) is measured apart.
Each heading names a folder of `tests/bugs`. A bug with programs in several stands under the one that has most.

### appends: appends and logs

- [F13](bugs/F13-native-readers.md): a replay's native code read and wrote the present files. **Still open, in whole or in part.**
- [F34](bugs/F34-joined-process.md): a `multiprocessing.Process` that had ended was run again.
- [F76](bugs/F76-array-appended-twice.md): an array was appended to a file twice.
- [F79](bugs/F79-files-without-open.md): a replay writes again to a file that was made by `io.FileIO` itself.
- [F123](bugs/F123-thread-of-a-library-wrote-again.md): what a library's thread had written for an actor's calls was written again.
- [F865](bugs/F865-commands-appended-twice.md): a task that appended by commands added rows twice.
- [F571](bugs/F571-images-copied-a-shared-log.md): each image had a copy of a log that others shared.
- [F979](bugs/F979-own-log-is-disowned.md): an actor took its own append for another's.
- [F1505](bugs/F1505-lines-in-a-local-log.md): a job's lines in a log on a lost disk were gone.
- [F2850](bugs/F2850-append-passes-for-anothers.md): an appended line was lost if another's had the same bytes.
- [F2851](bugs/F2851-equal-line-in-the-write.md): an equal line passes for one whose write was cut short. **Still open, in whole or in part.**
- [F4304](bugs/F4304-threads-append-twice.md): an actor's threads that shared an open file doubled lines, and lost others.
- [F4305](bugs/F4305-appended-script-is-busy.md): a script that had just been appended to was "text file busy".
- [F4450](bugs/F4450-result-overtakes-a-failed-append.md): a result overtook an append that then failed.
- [F5000](bugs/F5000-replay-takes-a-new-append-for-logged.md): a recovered actor left out one line of a long run of appends.
- [B5802](bugs/B5802-replay-writes-to-an-old-name.md): a replay wrote to the old name of a file that was renamed while open.
- [B5950](bugs/B5950-records-are-cut-as-they-are-put-back.md): a recovery on another disk cut appended records, lost some and repeated others.
- [F3400](bugs/F3400-power-cut-loses-appended-lines.md): a power cut lost appended lines that had been acknowledged. **Still open, in whole or in part.**
- [R2352](bugs/R2352-log-filter-drops-its-own-lines.md): a log filter on `record.process` dropped every line after a recovery.
- [K23](bugs/K23-listener-logs-twice.md): a replay wrote a `QueueListener`'s log again.
- [K671](bugs/K671-what-a-tree-leaves-out.md): what a snapshot of child processes leaves out. **Still open, in whole or in part.**
- [K930](bugs/K930-appends-wait-for-the-writer.md): a new actor that appended from C never answered.
- [F2551](bugs/F2551-ended-actor-loses-its-buffers.md): an actor that ended in good order lost what its files had buffered.
- [F1614](bugs/F1614-threads-lose-appends.md): threads that shared a descriptor lost appends, with no fault.
- [O1303](bugs/O1303-scripts-had-no-cuts.md): a submitted script repeated its side effects, or contradicted them.
- [Early](bugs/early.md#a-task-that-followed-a-log-never-saw-another-line-after-its-node-died): a task that followed a log never saw another line after its node died.
- [F7017](bugs/F7017-appends-go-to-another-disks-file.md): appends go to another disks file.
- [F7018](bugs/F7018-failed-sync-is-hidden-from-fsync.md): failed sync is hidden from fsync.
- [F7021](bugs/F7021-log-in-a-renamed-folder-goes-nowhere.md): log in a renamed folder goes nowhere.
- [F7022](bugs/F7022-log-follows-a-link-that-has-moved-on.md): log follows a link that has moved on.
- [F7027](bugs/F7027-overwritten-log-is-left-out-of-snapshots.md): overwritten log is left out of snapshots.
- [F7031](bugs/F7031-result-shows-before-its-line.md): result shows before its line.
- [F7035](bugs/F7035-power-cut-takes-lines-that-were-put-back.md): power cut takes lines that were put back.
- [F7040](bugs/F7040-child-misses-a-flushed-line.md): child misses a flushed line.
- [F7041](bugs/F7041-watcher-is-told-too-soon.md): watcher is told too soon.
- [F7047](bugs/F7047-second-trial-logs-its-points-twice.md): second trial logs its points twice.
- [F7048](bugs/F7048-many-recovered-writers-repeat-their-lines.md): many recovered writers repeat their lines.
- [F7051](bugs/F7051-tar-fails-on-an-idle-log.md): tar fails on an idle log.
- [F7053](bugs/F7053-log-that-another-moved-is-not-found.md): log that another moved is not found. **Still open, in whole or in part.**
- [M7097](bugs/M7097-open-logs-kill-their-node.md): open logs kill their node.
- [M7104](bugs/M7104-stale-line-returns-after-a-reboot.md): stale line returns after a reboot.
- [M7307](bugs/M7307-failing-log-holds-up-other-work.md): a log that could not be written held up other work, or its own for ever.
- [M7313](bugs/M7313-successor-writes-two-logs-out-of-order.md): successor writes two logs out of order. **Still open, in whole or in part.**

### client: the client

- [C4](bugs/C4-interrupt-corrupts-the-client.md): Ctrl-C or `cancel` corrupted the client's own state.
- [C17](bugs/C17-get-ignores-its-timeout.md): `get(timeout=)` ignored its timeout once the value counted as ready.
- [C18](bugs/C18-abort-at-exit.md): the driver died of SIGABRT as it exited.
- [C1100](bugs/C1100-program-changes-cluster.md): work went to a new private node, and never ran.
- [C1103](bugs/C1103-error-ends-a-loop.md): a task's `StopIteration` cut a list of results short.
- [C1108](bugs/C1108-batch-covers-other-coroutines.md): one coroutine's `batch()` left another's call unsaved.
- [G172](bugs/G172-options-keep-the-callers-dict.md): `options()` kept its caller's dict.
- [O424](bugs/O424-misread-surroundings.md): a node or a script misread what it had been given.
- [R7](bugs/R7-lapsed-session.md): a lapsed exclusive session changed a reply that had been read.
- [O1111](bugs/O1111-lines-that-cannot-be-encoded.md): lines that the driver's terminal could not encode were dropped.
- [G3503](bugs/G3503-rays-variables.md): Ray's variables meant other things.
- [S15](bugs/S15-init-meets-a-restart.md): `init()` failed if its node began another life at that moment.
- [Early](bugs/early.md#a-driver-that-left-a-frozen-node-was-taken-for-dead): a driver that left a frozen node was taken for dead.
- [S7016](bugs/S7016-gate-hides-the-outage-warning.md): gate hides the outage warning.

### clocks

- [L3](bugs/L3-numpy-now.md): NumPy's "now" changed in a replay.
- [R5](bugs/R5-half-replayed-world.md): a re-run saw a world that was half replayed and half live.
- [R6](bugs/R6-stand-ins-change-python.md): stand-ins changed correct Python, with no fault.
- [R8](bugs/R8-actor-dies-of-its-replay.md): an actor died for good when its replay differed. **Still open, in whole or in part.**
- [R153](bugs/R153-wait-for-a-group.md): `PlacementGroup.wait` decided by a clock that was not recorded.
- [R154](bugs/R154-clock-taken-for-a-method.md): SQLAlchemy's `Column(default=datetime.now)` raised in every task and actor.
- [U2651](bugs/U2651-snapshot-takes-a-wrong-wall-clock.md): a snapshot took its new machine's wrong wall clock for monotonic time.
- [U2552](bugs/U2552-corrected-clock-moves-monotonic-time.md): a wall clock that was set later moved monotonic time.
- [U2653](bugs/U2653-founders-wrong-clock-is-kept.md): a founder's clock that was corrected sets monotonic time back at the next power cut.
- [U2654](bugs/U2654-suspended-founder-lags.md): a suspended founder's monotonic time stays behind.
- [U2553](bugs/U2553-slow-clock-wins-after-a-power-cut.md): one slow clock set monotonic time back after a power cut.
- [R1406](bugs/R1406-processors-counter-and-generator.md): a simulator that drew its seeds from `rdtsc` or `rdrand` died in its replay. **Still open, in whole or in part.**
- [U1410](bugs/U1410-deadlines-follow-the-uptime.md): timeouts ended early, or a day late, on a machine with another uptime.
- [R1411](bugs/R1411-uncommon-clocks.md): uncommon clocks, and the standard library's dates, were not recorded.
- [U1413](bugs/U1413-wrong-wall-clock.md): a wrong wall clock moves monotonic time.
- [F1414](bugs/F1414-segfault-repeats-changes.md): a task that always segfaulted made its changes four times. **Still open, in whole or in part.**
- [U3](bugs/U3-monotonic-clocks-disagree.md): after a move or a reboot, `time.monotonic()` disagreed with the event loop and with other jobs.
- [W1](bugs/W1-clock-lags-after-a-rerun.md): the clock of a re-run stayed slow.

### code: classes and functions that are sent

- [C10](bugs/C10-classes-are-merged.md): different classes got one ID.
- [C1104](bugs/C1104-value-rewinds-a-class.md): reading a value undid the reader's changes to its class.
- [G7](bugs/G7-error-loses-its-fields.md): an error lost its own `pid` and `ip`.
- [G156](bugs/G156-equal-functions-share.md): functions that were defined apart shared what they had captured.
- [G332](bugs/G332-equal-functions-fill-a-worker.md): a worker kept 256 copies of what a function had captured.
- [G1120](bugs/G1120-runner-has-untrained-weights.md): a restarted runner evaluated untrained weights.
- [C2457](bugs/C2457-classes-merge-by-guesses.md): the merging of a class's versions gave stale attributes, and broke upgrades. **Still open, in whole or in part.**
- [C1611](bugs/C1611-class-has-another-versions-attributes.md): an instance can show the class attributes of another version. **Still open, in whole or in part.**
- [Early](bugs/early.md#a-replay-forked-at-an-argument-whose-class-was-defined-in-the-task): a replay forked at an argument whose class was defined in the task.
- [Early](bugs/early.md#super-failed-in-the-methods-of-an-imported-actor-class): `super()` failed in the methods of an imported actor class.

### concurrency: threads and coroutines

- [C7](bugs/C7-one-order-for-a-caller.md): one caller's calls to an actor were reordered, or applied twice.
- [C16](bugs/C16-cancel-lost-in-finalizer.md): a cancellation that landed in a finalizer was lost for good.
- [F1300](bugs/F1300-extension-lost-the-gil.md): an extension lost the GIL inside a write.
- [F2100](bugs/F2100-pwrite-and-pread.md): threads' `os.pwrite` wrote to the wrong places, and `os.pread` was not recorded.
- [F2108](bugs/F2108-subinterpreter-confuses-the-gil.md): a worker crashed in a native write once it had made a subinterpreter.
- [B5800](bugs/B5800-replay-cuts-its-last-turn-short.md): a replay ended the turns of a task's threads ahead of its last yield.
- [F1307](bugs/F1307-change-beside-the-gil.md): a thread's change had no cut while an extension computed with the GIL.
- [G14](bugs/G14-gpu-actor-goes-on-from-other-weights.md): an actor with a GPU went on from other weights than it had acknowledged. **Still open, in whole or in part.**
- [K51](bugs/K51-replay-reorders-async-calls.md): an async actor's replay ran its calls out of order.
- [K270](bugs/K270-pending-future-in-a-pickle.md): a pending `ref.future()` in a pickle was never completed.
- [K285](bugs/K285-futures-were-pickled-unasked.md): pending futures were pickled though the actor had left them out.
- [L6](bugs/L6-hogwild.md): a threaded parameter server with no lock died for good.
- [L70](bugs/L70-executors-loops-given-early-turns.md): a threaded actor whose executor's jobs ran their own loops hung in its replay.
- [M12](bugs/M12-one-thread.md): reserved cores get one thread.
- [O150](bugs/O150-thread-cannot-close.md): a script's thread could not close what it had opened during an attempt at a snapshot.
- [R21](bugs/R21-call-on-another-thread.md): a replay ran a call on another of its actor's threads.
- [R22](bugs/R22-threads-own-loop.md): an actor whose thread ran an event loop with timers died of its replay. **Still open, in whole or in part.**
- [R65](bugs/R65-calls-hand-work-to-a-threads-loop.md): an actor whose calls handed work to a thread's event loop died in its replay.
- [R70](bugs/R70-many-wake-ups-at-once.md): a task whose own loop had thousands of coroutines took minutes, with no failure.
- [R71](bugs/R71-timed-out-read-loses-its-item.md): a read that had timed out took an item in its replay, and dropped it.
- [R72](bugs/R72-re-entrant-loop-hangs.md): a replay hung once its loop had been made re-entrant.
- [R74](bugs/R74-loops-alarm-taken-for-input.md): an actor was ended because its own loop had read less of its alarm.
- [R80](bugs/R80-waits-that-timed-out.md): a replay found finished the work that it had found unfinished.
- [R82](bugs/R82-order-of-locks.md): a task's threads filled a list in another order in its replay.
- [R83](bugs/R83-sleeps-that-are-not-recorded.md): an actor with threads died in its replay if it had polled inside `unrecorded`.
- [R86](bugs/R86-told-of-an-event-that-was-not-set.md): a replay was told that an event was set, and it never was.
- [R111](bugs/R111-method-that-locks-ran-without-turns.md): a threaded actor died in its replay because its method took a lock.
- [R113](bugs/R113-thread-given-another-error.md): an actor's thread was given another ref's error in its replay.
- [R115](bugs/R115-cancelled-call-that-a-thread-acted-on.md): a plain actor's replay left out a cancelled call on which its thread had acted.
- [R116](bugs/R116-finalizer-calls-in-another-method.md): an actor died in its replay because a finalizer's call fell in another method.
- [R277](bugs/R277-replay-waits-for-a-callback.md): a replay waited 30 s for a thread's callback, in each run of a loop.
- [R278](bugs/R278-finalizer-slowed-every-call.md): one finalizer's call made every later call of its actor wait for a checkpoint. **Still open, in whole or in part.**
- [R282](bugs/R282-calls-wait-for-a-busy-loop.md): an actor's calls are slow while a coroutine computes on its thread's loop. **Still open, in whole or in part.**
- [R284](bugs/R284-killed-call-was-cancelled-in-its-replay.md): a killed call that was cancelled in its replay harmed its actor.
- [K864](bugs/K864-restored-process-lost-its-claims.md): a process that was restored from a cut lost its claims.
- [R1000](bugs/R1000-freed-method-of-a-lock.md): a worker crashed as a task with threads ended.
- [R2556](bugs/R2556-pickled-busy-loop-dies.md): an async actor died in its replay, on Python 3.14.
- [K2550](bugs/K2550-restored-waiter-keeps-a-mutex.md): a restored waiter for LMDB's lock could never give it up.
- [R863](bugs/R863-task-outlives-its-failed-call.md): an asyncio task can outlive its failed call.
- [R932](bugs/R932-futures-and-wakeups-wait.md): a replay of coroutines that await refs stood still, and raised.
- [R804](bugs/R804-race-in-a-librarys-pool.md): a race in Dask's threads or under uvloop kills its actor. **Still open, in whole or in part.**
- [V1](bugs/V1-old-image-uses-up-patience.md): an actor with threads or coroutines died for good when it came back from an old image.
- [R1305](bugs/R1305-threads-reports-were-dropped.md): what a task's thread said of its replay was dropped.
- [R1908](bugs/R1908-marker-finds-no-waypoint.md): work that leaves a marker and crashes lost all its cuts.
- [R2300](bugs/R2300-raced-replay-changed-files.md): a replay with threads silently made other files than its first run.
- [L2206](bugs/L2206-look-at-frames-deadlocks.md): a threaded actor hangs as the engine looks at its threads.
- [Early](bugs/early.md#an-async-actor-began-calls-out-of-order-just-after-a-replay): an async actor began calls out of order just after a replay.
- [B6401](bugs/B6401-lease-allocates-inside-malloc.md): a library's thread hung for good inside `malloc`, as JAX compiled.
- [S7014](bugs/S7014-threaded-actors-first-change-raises.md): threaded actors first change raises.
- [M7107](bugs/M7107-actor-with-a-thread-slows-without-end.md): actor with a thread slows without end.
- [M7110](bugs/M7110-cancelled-async-calls-jam-their-actor.md): cancelled async calls jam their actor.
- [R7156](bugs/R7156-async-actors-loop-overtakes-its-thread.md): async actors loop overtakes its thread.
- [R7157](bugs/R7157-executor-in-a-threaded-actor-kills-it.md): executor in a threaded actor kills it.
- [R7158](bugs/R7158-futures-timeout-kills-a-recovered-actor.md): futures timeout kills a recovered actor.
- [R7159](bugs/R7159-collected-executor-kills-a-recovered-actor.md): collected executor kills a recovered actor.
- [R7160](bugs/R7160-executors-futures-come-in-another-order.md): executors futures come in another order.
- [R7161](bugs/R7161-loops-clock-in-a-thread-is-not-recorded.md): loops clock in a thread is not recorded.
- [R7162](bugs/R7162-listing-threads-kills-a-recovered-actor.md): listing threads kills a recovered actor.
- [R7163](bugs/R7163-future-from-before-the-first-thread-ends-a-script.md): future from before the first thread ends a script.
- [R7164](bugs/R7164-first-thread-changes-the-hash-of-futures.md): first thread changes the hash of futures.
- [R7165](bugs/R7165-callback-from-another-group-is-lost.md): callback from another group is lost.
- [R7166](bugs/R7166-task-with-a-thread-misses-its-alarm.md): task with a thread misses its alarm.
- [R7167](bugs/R7167-daemon-threads-writes-are-taken-for-a-divergence.md): daemon threads writes are taken for a divergence.
- [R7168](bugs/R7168-lookup-in-a-thread-expires.md): lookup in a thread expires.
- [R7169](bugs/R7169-reader-of-a-growing-file-cannot-reply.md): reader of a growing file cannot reply.
- [R7501](bugs/R7501-cancel-cuts-another-calls-native-wait-short.md): cancelling a queued call cut the running one's native wait short.
- [R7502](bugs/R7502-cancelled-call-runs-behind-a-busy-one.md): an async actor ran calls that had been cancelled seconds before.
- [R7503](bugs/R7503-replay-collects-sooner-than-the-first-run.md): a replay collected sooner than the first run.
- [R7504](bugs/R7504-reader-of-a-rewritten-file-cannot-reply.md): the reader of a file that another keeps rewriting could not reply.
- [R7505](bugs/R7505-save-uses-up-a-loops-timeout.md): a save used up the timeout of a loop's request. **Still open, in whole or in part.**
- [R7506](bugs/R7506-crashing-call-takes-a-racy-actor-with-it.md): a crashing call took a racy actor with it.
- [R7507](bugs/R7507-blocked-daemon-thread-delays-every-write.md): a blocked daemon thread delayed every write.
- [R7508](bugs/R7508-saves-put-off-a-programs-own-timeout.md): saves put off a programs own timeout.
- [R7509](bugs/R7509-replay-sees-the-collectors-threshold-at-zero.md): replay sees the collectors threshold at zero.

### debugging: `upwell replay` and `upwell drill`

- [F174](bugs/F174-replay-copied-through-a-link.md): a replay copied a newer folder over an archived one.
- [O3](bugs/O3-replay-touches-files.md): `upwell replay` emptied the task's files, or put old contents over new.
- [O8](bugs/O8-drill-exact.md): the drill said "exact" of what it never compared.
- [O142](bugs/O142-replay-after-a-savepoint.md): `upwell replay` could not run a call of an actor that had a savepoint.
- [O4306](bugs/O4306-edit-left-out-in-silence.md): `upwell replay` left an edit out in silence.
- [O3302](bugs/O3302-replay-ignores-a-fix.md): `upwell replay` printed a mended line, and ran the old one.
- [O1601](bugs/O1601-replay-before-its-recording.md): `upwell replay` denied a recording that was still being written.

### deployment: Slurm, Kubernetes and kernels

- [F1532](bugs/F1532-replaced-container.md): a container that replaced another was taken to have its disk.
- [K141](bugs/K141-drain-left-calls-to-replay.md): a drain left an idle actor's calls to be replayed, so a rolling update killed it.
- [O4](bugs/O4-suspended-job.md): a suspended Slurm job erased its own nodes.
- [O12](bugs/O12-slurm-restart.md): under Slurm a node that died was never started again.
- [O140](bugs/O140-preemption-kills-children.md): Slurm's warning killed a worker's children, and their deaths were saved as results.
- [O141](bugs/O141-exit-under-slurm.md): under Slurm, `sys.exit()` did not end an actor.
- [O290](bugs/O290-preemption-and-ended-children.md): Slurm's warning killed a worker whose only child had long ended.
- [O295](bugs/O295-slurm-node-killed-as-it-starts.md): under Slurm, a node that was killed as it started was not started again.
- [O1125](bugs/O1125-pod-of-a-lost-shard.md): the pod of a lost shard was never ready again.
- [S4555](bugs/S4555-task-kills-pod-after-pod.md): a task that outgrew its pod killed one pod after another.
- [O1712](bugs/O1712-warning-ends-a-slurm-cluster.md): Slurm's warning of a time limit ended the cluster.
- [O3501](bugs/O3501-signal-ends-a-slurm-cluster.md): any other signal ended a Slurm job's cluster.
- [O3502](bugs/O3502-first-parts-memory.md): every node of a heterogeneous job took the first part's memory.
- [O3504](bugs/O3504-pod-cannot-hold-a-child.md): the shipped pod could not snapshot a child process.
- [O4352](bugs/O4352-old-kernel-runs-no-task.md): a node on a kernel without `pidfd_open` ran nothing.
- [O7055](bugs/O7055-slurm-end-is-saved-as-a-commands-failure.md): slurm end is saved as a commands failure.
- [O7056](bugs/O7056-slurm-end-ends-a-script-with-a-handler.md): slurm end ends a script with a handler.
- [O7057](bugs/O7057-slurm-end-counts-as-a-crash.md): slurm end counts as a crash.
- [O7058](bugs/O7058-slurm-resume-drops-a-jobs-last-tasks.md): slurm resume drops a jobs last tasks. **Still open, in whole or in part.**
- [O7059](bugs/O7059-resumed-job-dies-of-its-old-tmpdir.md): resumed job dies of its old tmpdir.
- [O7060](bugs/O7060-old-tmpdirs-files-are-not-put-back.md): old tmpdirs files are not put back. **Still open, in whole or in part.**
- [O7074](bugs/O7074-array-member-requeues-the-whole-sweep.md): array member requeues the whole sweep.
- [O7077](bugs/O7077-preempted-job-is-never-requeued.md): preempted job is never requeued.
- [O7078](bugs/O7078-one-busy-controller-misses-the-requeue.md): one busy controller misses the requeue.
- [O7079](bugs/O7079-deleted-job-keeps-its-allocation.md): deleted job keeps its allocation.

### disks: lost disks, and work that moves to another

- [F98](bugs/F98-temporary-folder-on-debian.md): on Debian's Python a replay raised as it left a `TemporaryDirectory`.
- [F125](bugs/F125-reboot-empties-temporary-folder.md): a replay did not make its files again in a temporary folder that a reboot had emptied.
- [F570](bugs/F570-replay-wrote-to-anothers-file.md): a replay wrote to another machine's own file.
- [F572](bugs/F572-bind-mounts-look-alike.md): a job's files were not put back on another bind mount of the same file system.
- [F600](bugs/F600-own-folder-and-a-shared-file.md): a task with a folder on a lost disk adds an episode twice.
- [F690](bugs/F690-rebuilt-files-differ.md): a job's files were not as it had left them, on its next machine.
- [F691](bugs/F691-back-on-an-old-disk.md): a job took its own stale files for another's.
- [F1503](bugs/F1503-stale-files-on-a-former-disk.md): an actor that came back to a disk found what it had since removed.
- [F1511](bugs/F1511-logged-before-it-was-durable.md): the log said "done" of what a power cut could undo.
- [F1530](bugs/F1530-actor-beside-its-twin.md): an actor that was recovered beside its twin shared that one's files.
- [F2103](bugs/F2103-torn-appends.md): a power cut left zeros in a log.
- [F2106](bugs/F2106-own-link-passes-for-anothers.md): a symbolic link from an earlier attempt passed for another's.
- [F2706](bugs/F2706-rebuilt-file-has-another-inode.md): work that had moved could not release its soft lock.
- [F2401](bugs/F2401-rewritten-file-begins-from-nothing.md): a replay was told that a file which it had read and rewritten did not exist.
- [F2402](bugs/F2402-remounted-folder-loses-lines.md): a replay put a command's logs back over the very same files.
- [F2114](bugs/F2114-neighbours-share-a-local-file.md): two actors that take turns at one local file lose updates when their machine dies. **Still open, in whole or in part.**
- [K149](bugs/K149-pickle-forgets-local-files.md): an actor whose snapshots were refused for its local files turned to pickles, which lack them too.
- [F1533](bugs/F1533-missing-folder-comes-back-empty.md): a working folder that a recovery lacks comes back empty. **Still open, in whole or in part.**
- [U2](bugs/U2-checkpoint-before-its-files.md): a checkpoint was saved before the files that it leads to.
- [F7028](bugs/F7028-renamed-log-loses-lines-with-its-disk.md): renamed log loses lines with its disk.
- [F7029](bugs/F7029-copied-or-linked-log-loses-lines-with-its-disk.md): copied or linked log loses lines with its disk.
- [F7032](bugs/F7032-reboot-loses-a-jobs-own-folder.md): reboot loses a jobs own folder.
- [F7036](bugs/F7036-second-recovery-copies-a-later-log.md): second recovery copies a later log.
- [F7037](bugs/F7037-output-closed-elsewhere-is-short-on-its-return.md): output closed elsewhere is short on its return.
- [F7038](bugs/F7038-snapshot-amid-a-replay-loses-files-on-return.md): snapshot amid a replay loses files on return.
- [F7039](bugs/F7039-commands-lines-are-lost-on-return.md): commands lines are lost on return.
- [F7045](bugs/F7045-second-recovery-hides-new-checkpoints.md): second recovery hides new checkpoints.
- [F7046](bugs/F7046-second-recovery-disowns-its-folders.md): second recovery disowns its folders.
- [F7049](bugs/F7049-second-recovery-repeats-a-rotated-log.md): second recovery repeats a rotated log.
- [F7402](bugs/F7402-copy-replaces-a-folders-mark.md): a copy replaced its target's mark.
- [F7405](bugs/F7405-power-cut-leaves-zeros-in-a-temporary-file.md): power cut leaves zeros in a temporary file.
- [F7406](bugs/F7406-power-cut-takes-writes-after-a-header.md): power cut takes writes after a header.
- [F7411](bugs/F7411-second-recovery-drops-anothers-lines.md): second recovery drops anothers lines. **Still open, in whole or in part.**
- [F7413](bugs/F7413-power-cut-hides-flushed-lines-from-their-writer.md): power cut hides flushed lines from their writer.
- [F7415](bugs/F7415-power-cut-takes-an-open-files-name.md): power cut takes an open files name.
- [F7419](bugs/F7419-snapshot-amid-a-replay-carries-later-files.md): a snapshot amid a replay carried later files.

### environments: working directories, modules and variables

- [A6](bugs/A6-cancel-during-import.md): a cancel that arrived during an import broke later tasks.
- [C1](bugs/C1-uncopied-result.md): a large declared result had no copy, and could not always be made again. **Still open, in whole or in part.**
- [C6](bugs/C6-one-tenant-to-a-process.md): a worker passed from one program or `runtime_env` to the next.
- [F9](bugs/F9-safetensors-import.md): no worker could import safetensors.
- [G4](bugs/G4-empty-working-dir.md): after a power cut a `working_dir`'s files were empty.
- [G12](bugs/G12-working-dir-path.md): a `working_dir` had another path on the next machine.
- [G452](bugs/G452-kept-source-hides-a-generated-module.md): a kept source hid a module that the program had generated.
- [G1105](bugs/G1105-tasks-run-other-code.md): tasks ran other code than their caller.
- [G1612](bugs/G1612-working-dir-forgets-changes.md): a `working_dir` forgot what tasks had changed in it.
- [G1702](bugs/G1702-scripts-tasks-run-other-code.md): a submitted script's tasks ran other code than it did.
- [R81](bugs/R81-import-shifted-the-clock.md): an import in a replay took the times and random numbers of its step.
- [R158](bugs/R158-childs-working-dir.md): a replay made other calls if its child's `working_dir` had changed.
- [R271](bugs/R271-childs-working-dir-is-gone.md): an actor died in its replay if its child's `working_dir` was gone.
- [R1400](bugs/R1400-variables-were-not-recorded.md): a replay read the environment of its new node.
- [X2000](bugs/X2000-variables-reach-the-disks.md): secrets in environment variables reached the disks.
- [R2001](bugs/R2001-dead-machines-variables.md): a replay went on with a dead machine's scratch folder and token.
- [C2459](bugs/C2459-tasks-ignore-chdir.md): tasks do not follow their driver's `chdir`, and why that stays.
- [G3301](bugs/G3301-ignore-files-differ-from-gits.md): a `working_dir` lacked a file that Git keeps.
- [C2456](bugs/C2456-removed-working-dir.md): first use after `shutdown` raised if the `working_dir` had been removed.
- [U1](bugs/U1-empty-working-dir.md): after a power cut the files of a `runtime_env` were empty.
- [U1106](bugs/U1106-cleaned-working-dir.md): a cleaned `/tmp` left tasks with an empty `working_dir`.
- [X133](bugs/X133-restored-actor-imported-anothers-module.md): a restored actor imported another user's module.
- [Early](bugs/early.md#after-an-upgrade-a-new-programs-tasks-ran-the-old-library): after an upgrade, a new program's tasks ran the old library.

### files

- [F1](bugs/F1-changes-made-again.md): a replay made its changes again, over later work.
- [F2](bugs/F2-imitations.md): the imitations lost writes and removed files.
- [F3](bugs/F3-own-changes.md): a re-run met its own changes.
- [F4](bugs/F4-anothers-answer.md): a replay was given the answer to another request.
- [F5](bugs/F5-half-live.md): a replay was half recorded and half live. **Still open, in whole or in part.**
- [F7](bugs/F7-scratch-file.md): a scratch file killed its actor for good.
- [F8](bugs/F8-files-in-memory.md): the small files that a task read piled up in the nodes' memory.
- [F14](bugs/F14-draw-before-a-change.md): a replay drew another number than the one that it had written to a file.
- [F15](bugs/F15-file-locks.md): the replay of a `FileLock` went another way.
- [F17](bugs/F17-locks-dropped-by-a-sync.md): syncing a file dropped the process's locks on it.
- [F19](bugs/F19-removed-file-came-back.md): a file that was open in a checkpoint came back after it had been removed or renamed.
- [F32](bugs/F32-folder-that-was-entered.md): a replay could not enter a folder that had been removed since.
- [F33](bugs/F33-generated-code.md): a replay ran the last version of a file of code in place of each earlier one.
- [F71](bugs/F71-unbuffered-file-closed-too-soon.md): an unbuffered file that nobody kept was closed before it was read.
- [F77](bugs/F77-parquet-data-sets.md): a replay added to a Parquet data set again, and read it as it was by then.
- [F86](bugs/F86-streamed-file-filled-the-disk.md): a task that streamed a file filled the disk, with no failure at all.
- [F95](bugs/F95-savepoint-loses-scratch-files.md): a savepoint for noise cut a step off from its scratch files.
- [F100](bugs/F100-half-written-data-set.md): a worker that died while it wrote a partitioned data set left that unreadable.
- [F120](bugs/F120-unbuffered-file-crashed-the-worker.md): on Python 3.12 and later, an unbuffered file crashed its worker.
- [F122](bugs/F122-native-reads-unnoticed.md): a native read went unnoticed beside an import, by a map or in a library's thread.
- [F250](bugs/F250-staging-folder-is-renamed.md): a restored task missed the staging folder that it had renamed.
- [F251](bugs/F251-replay-wrote-back-a-stale-table.md): a replay wrote back a stale table by Polars.
- [F351](bugs/F351-replay-moved-a-newer-file.md): a replay made a logged move again with a newer file, and then removed it.
- [F910](bugs/F910-open-file-lost-its-name.md): a cut named a file that its own next change took away.
- [F911](bugs/F911-call-saw-a-later-calls-file.md): a replayed call saw the file that a later one had made.
- [F800](bugs/F800-native-update-is-made-twice.md): a model that native code updates gets a round twice.
- [F971](bugs/F971-change-outran-the-turn-to-a-cut.md): the replay of a finished call made a second folder.
- [F975](bugs/F975-new-file-is-read-back.md): a library read its own later writes, in a file that it had begun afresh.
- [F991](bugs/F991-task-makes-its-folders-again.md): a task made all its folders again, under other names.
- [F942](bugs/F942-own-file-comes-back-empty.md): an async actor finds its own file empty.
- [F1500](bugs/F1500-compound-changes.md): a move or a copy was logged as one change, and a recovery guessed how far it had come.
- [F1501](bugs/F1501-copy-reads-a-later-source.md): a replay copied its source as that was by then.
- [F1502](bugs/F1502-rebuilt-dates-and-links.md): files that were put back lost the order of their dates, and their hard links.
- [F1504](bugs/F1504-native-code-reads-its-own-later-writes.md): native code read its own later writes from a file that Python had opened.
- [F1521](bugs/F1521-refused-by-its-predecessor.md): a task was refused a lock by its own earlier attempt.
- [F2101](bugs/F2101-copy-of-a-placeholder.md): writes to a copy of a descriptor were lost after a replay.
- [F2104](bugs/F2104-death-just-after-a-native-write.md): a death just after a native write made it pass for another's.
- [F2109](bugs/F2109-cut-between-a-look-and-its-change.md): "if it is missing, make it" raised inside `unrecorded`.
- [F2703](bugs/F2703-lock-freed-during-the-save.md): a recovered task was refused the lock file that it had created.
- [F2704](bugs/F2704-ended-actor-leaves-broken-archives.md): an actor that ended in good order left its HDF5 file, shelf or gzip stream unreadable. **Still open, in whole or in part.**
- [F2705](bugs/F2705-worker-spins-in-a-pending-call.md): a worker with a profiler spun for ever.
- [F2708](bugs/F2708-claim-waits-for-a-cut.md): an actor that opened an HDF5 file and then made a call never replied.
- [F2709](bugs/F2709-replay-from-an-image-writes-over-a-later-version.md): a replay from an image made native writes again, in a later version of the file.
- [F5900](bugs/F5900-a-name-that-is-not-utf-8-panics.md): a file whose name is not UTF-8 raised a panic.
- [F2852](bugs/F2852-closed-file-has-another-inode.md): a rebuilt file that was not open is taken for another.
- [K2356](bugs/K2356-restore-remakes-an-earlier-tasks-file.md): a task's recovery brought back a folder that the driver had removed.
- [R2351](bugs/R2351-machines-error-is-not-replayed.md): a question about the machine raised in a replay.
- [K2354](bugs/K2354-descriptors-in-a-list.md): descriptors in a list gave `EBADF` after a recovery from a pickle.
- [K1](bugs/K1-checkpoints-need-files.md): history was dropped for a checkpoint that needs a file or folder which can change. **Still open, in whole or in part.**
- [K12](bugs/K12-library-keeps-a-locked-file.md): an actor whose library keeps a locked file died in its replay.
- [K54](bugs/K54-restore-undoes-anothers-writes.md): a restore undid what another process had written. **Still open, in whole or in part.**
- [K76](bugs/K76-task-removes-its-shard.md): a task waited for ever for a shard that it had removed.
- [K1309](bugs/K1309-odd-file-name.md): a file whose name is not UTF-8 failed every snapshot.
- [K1310](bugs/K1310-many-open-files.md): a snapshot ran into the program's limit of descriptors.
- [F2555](bugs/F2555-two-create-one-lock-file.md): two tasks were both told that they had created one file.
- [R803](bugs/R803-restored-watch-sees-no-file.md): a recovered job's inotify is silent.
- [R4300](bugs/R4300-every-output-missed-files.md): `checkpoint="every_output"` did not cover changes to files.
- [F1535](bugs/F1535-contended-hdf5-task-fails.md): a task that contends for an HDF5 file may fail after several deaths.
- [R1304](bugs/R1304-no-retries-no-cuts.md): a task with no retries had no cuts ahead of its changes.
- [R1313](bugs/R1313-file-named-by-an-unrecorded-input.md): a file that is named by an unrecorded input is made twice.
- [F1906](bugs/F1906-partial-cut-was-never-turned-to.md): beside something that no snapshot holds, native code made its folders twice.
- [F1905](bugs/F1905-change-beside-the-gil-passed-the-door.md): a change beside a kept GIL went ahead in silence.
- [F1902](bugs/F1902-look-for-a-file-was-a-secret.md): after a restart, a task that had polled in `unrecorded` repeated its writes.
- [Early](bugs/early.md#a-re-run-was-told-that-it-had-moved-a-file-that-never-existed-and-stopped-its-nodes): a re-run was told that it had moved a file that never existed, and stopped its nodes.
- [Early](bugs/early.md#a-re-run-tripped-on-its-own-lock-file-and-on-its-own-link): a re-run tripped on its own lock file, and on its own link.
- [Early](bugs/early.md#writes-to-a-file-opened-with-r-were-lost-after-a-replay): writes to a file opened with `r+` were lost after a replay.
- [B6701](bugs/B6701-file-shows-an-input-that-was-only-sent.md): a new file showed an input that had been sent, and not saved.
- [F7019](bugs/F7019-savetxt-is-made-again.md): savetxt is made again.
- [F7020](bugs/F7020-flushed-output-is-written-over-a-later-version.md): flushed output is written over a later version. **Still open, in whole or in part.**
- [F7023](bugs/F7023-restored-output-misses-its-renamed-folder.md): restored output misses its renamed folder.
- [F7024](bugs/F7024-restored-output-writes-into-its-successor.md): restored output writes into its successor.
- [F7025](bugs/F7025-replay-writes-through-a-scratch-link.md): replay writes through a scratch link.
- [F7026](bugs/F7026-renamed-working-folder-is-lost-in-a-replay.md): renamed working folder is lost in a replay.
- [F7030](bugs/F7030-ended-actor-flushes-into-a-newer-file.md): ended actor flushes into a newer file.
- [F7042](bugs/F7042-open-reader-goes-on-in-a-newer-file.md): open reader goes on in a newer file. **Still open, in whole or in part.**
- [F7043](bugs/F7043-replay-brings-back-a-removed-folder.md): replay brings back a removed folder.
- [F7044](bugs/F7044-refused-rename-leaves-a-flag-in-the-folder.md): refused rename leaves a flag in the folder.
- [F7052](bugs/F7052-snapshot-keeps-a-shared-folder-from-removal.md): snapshot keeps a shared folder from removal.
- [S7211](bugs/S7211-own-path-class-repeats-a-change.md): a change was made again if its path was of the script's own class.
- [F7400](bugs/F7400-removed-file-parts-its-writer-and-reader.md): a removed file parted its writer and its reader.
- [F7403](bugs/F7403-replaced-input-crashes-a-recovered-call.md): replaced input crashes a recovered call.
- [F7404](bugs/F7404-output-is-spliced-from-two-attempts.md): output is spliced from two attempts.
- [F7407](bugs/F7407-repeated-setup-drops-a-tasks-output.md): repeated setup drops a tasks output.
- [F7408](bugs/F7408-replay-undoes-a-write-over-native-bytes.md): replay undoes a write over native bytes.
- [F7409](bugs/F7409-removed-input-is-recorded-as-zeros.md): removed input is recorded as zeros.
- [F7410](bugs/F7410-open-inputs-fill-the-nodes-disks.md): open inputs fill the nodes disks.
- [F7412](bugs/F7412-nameless-file-loses-its-later-writes.md): nameless file loses its later writes. **Still open, in whole or in part.**
- [F7414](bugs/F7414-recovered-writer-overwrites-a-shorter-version.md): recovered writer overwrites a shorter version.
- [F7416](bugs/F7416-savepoint-writes-over-a-later-version.md): a replay from a savepoint wrote over a later version.
- [F7417](bugs/F7417-copy-keeps-the-tail-of-a-shortened-file.md): a reader's copy kept the tail of a file that had been shortened.
- [F7420](bugs/F7420-temporary-folder-is-renamed-twice.md): a temporary folder was renamed twice.
- [F7730](bugs/F7730-second-death-splices-a-tasks-output.md): second death splices a tasks output.
- [F7731](bugs/F7731-change-that-removes-nothing-cuts-off-an-open-file.md): change that removes nothing cuts off an open file.
- [F7732](bugs/F7732-replay-undoes-a-second-handles-patch.md): replay undoes a second handles patch. **Still open, in whole or in part.**
- [F7733](bugs/F7733-second-attempt-alone-differs.md): a file is spliced if only its second attempt differs. **Still open, in whole or in part.**

### identity: PIDs, hashes and addresses

- [F355](bugs/F355-actor-gives-up-root.md): an actor that had opened its log and given up root could not write to it after a recovery.
- [R2110](bugs/R2110-reply-names-its-core.md): an actor dies in its replay if a reply depended on `sched_getcpu`.
- [R2350](bugs/R2350-hashes-and-groups-in-replies.md): a reply with `hash(int)`, nested sets of classes or `os.getpgid` killed its actor.
- [K22](bugs/K22-new-pid-taken-for-a-fork.md): numexpr gave wrong sums in a restored actor.
- [K291](bugs/K291-image-forgets-affinity.md): an image lost its actor's affinity, niceness, scheduling policy and group.
- [L7](bugs/L7-stored-process.md): a stored `psutil.Process()` raised after a restore. **Still open, in whole or in part.**
- [R3](bugs/R3-result-of-another-call.md): a re-run was silently given the result of a different call.
- [R20](bugs/R20-actor-reports-on-its-process.md): an actor that reported on its own process died at its first recovery.
- [R152](bugs/R152-node-labels.md): an actor that had told its node's labels died with that node.
- [R281](bugs/R281-repr-and-id-disagree.md): a default `repr` and `id` disagree in a replay.
- [R805](bugs/R805-threads-id-differs.md): a library's thread ID differs on the next node.
- [R1302](bugs/R1302-savepoint-forgot-its-coroutine.md): a savepoint forgot which coroutine it was taken in.
- [R1402](bugs/R1402-machines-differ.md): what describes a machine was taken to be the same on all.
- [R1404](bugs/R1404-sets-follow-addresses.md): a replay walked a set of built-in objects in another order.
- [K1407](bugs/K1407-ids-change-in-a-pickle.md): the `id`s that an actor with pickles had given out found nothing.
- [R2005](bugs/R2005-standard-library-reads-unrecorded.md): an actor died of what the standard library had read for it.
- [R2006](bugs/R2006-nan-orders-a-set.md): a set's order rested on a NaN's address.
- [Early](bugs/early.md#an-argument-that-equalled-a-pid-made-a-re-run-fork): an argument that equalled a PID made a re-run fork.
- [Early](bugs/early.md#an-actor-died-after-recovery-if-its-own-thread-had-sent-its-pid-or-its-node-id): an actor died after recovery if its own thread had sent its PID or its node ID.

### images: images of a process

- [F1301](bugs/F1301-snapshot-cut-a-write-short.md): a snapshot cut a blocking write short.
- [R2652](bugs/R2652-slow-tasks-cuts-begin-afresh.md): on a slow machine each task's cuts began afresh, and an actor was falsely said to lag.
- [B6200](bugs/B6200-a-chain-begins-while-the-last-delta-is-written.md): an actor's snapshot named deltas that it did not follow, and could not be restored.
- [B5801](bugs/B5801-throttled-savepoint-waits-for-itself.md): a task with cuts hung if it took a savepoint while its program was held back.
- [K2](bugs/K2-snapshot-fits-no-machine.md): a snapshot that fitted no remaining machine left its job waiting for ever. **Still open, in whole or in part.**
- [K10](bugs/K10-writer-known-by-its-id.md): an actor stopped taking images.
- [K11](bugs/K11-actors-on-real-libraries.md): ordinary open files and connections kept an actor from having images.
- [K14](bugs/K14-first-write-took-an-image.md): an actor's first write to a file made its reply wait for an image.
- [K20](bugs/K20-trial-kept-a-lock.md): the trial of an image kept the actor's locks.
- [K90](bugs/K90-restored-task-miscounts-its-reads.md): a task that was restored from a savepoint aborted.
- [K253](bugs/K253-undo-erased-rows.md): an undo erased rows whose source had gone.
- [K254](bugs/K254-undo-took-back-what-was-told.md): an undo took back rows that others had been told of, and a file's mode.
- [R11](bugs/R11-arguments-put-off-the-image.md): large arguments put off an actor's first image for ever.
- [R312](bugs/R312-empty-handler-cost-an-image.md): a signal's handler that did nothing cost an image.
- [R511](bugs/R511-cut-interrupts-a-poll.md) · [R540](bugs/R540-no-cut-can-be-had.md): an actor that can have no cut is replayed. **Still open, in whole or in part.**
- [R601](bugs/R601-call-loses-its-arguments.md): a call was run without its arguments after a restore from a cut.
- [K862](bugs/K862-thread-before-the-takeover.md): a library's thread could crash a restored worker.
- [O867](bugs/O867-snapshot-takes-a-low-descriptor.md): a snapshot took a descriptor that a script had just closed.
- [K931](bugs/K931-reminder-in-dlopen.md): a long step could hang for ever as it loaded a library.
- [K1602](bugs/K1602-joined-thread-refuses-a-restore.md): a thread that had been joined made a node refuse a sound snapshot.
- [F1311](bugs/F1311-handler-amid-a-savepoint.md): a native signal handler's change had no cut during a savepoint.
- [F1907](bugs/F1907-rest-of-a-message-lost-its-descriptor.md): the rest of an interrupted `recvmsg` lost its descriptors.
- [R1904](bugs/R1904-obstacle-outlived-its-task.md): a task went without snapshots for what had hindered an earlier one.
- [R2601](bugs/R2601-base-rested-on-a-freed-image.md): a warm worker's cuts rested on an image that had been freed.
- [S7015](bugs/S7015-open-load-average-is-lost.md): open load average is lost.

### jobs: submitted jobs

- [G450](bugs/G450-edit-reaches-a-running-job.md): an edit to a module reached a running job.
- [G451](bugs/G451-submit-sends-the-nodes-folder.md): a submitted script's `working_dir="."` was the node's folder.
- [O1](bugs/O1-script-exit.md): a submitted script ended without Python's exit.
- [O6](bugs/O6-dropped-output.md): `submit --wait` dropped output, and exited with 0.
- [O7](bugs/O7-stop-job.md): `upwell stop JOB` left the job's work running.
- [O11](bugs/O11-script-os-exit.md): a submitted script that ended with `os._exit(0)` was run four times, and failed.
- [O14](bugs/O14-sized-init.md): `init(num_cpus=2)` passed over the running cluster without a word.
- [O15](bugs/O15-stop-ends-service.md): `upwell stop JOB` ended the actors of a detached actor.
- [O16](bugs/O16-output-of-a-crash.md): a submitted script that crashed lost its last output.
- [O17](bugs/O17-script-ends-by-signal.md): a submitted script that sent itself SIGTERM was run again. **Still open, in whole or in part.**
- [O70](bugs/O70-output-on-a-full-disk.md): a submitted script lost its last output on a full disk, or never ended.
- [O144](bugs/O144-shutdown-in-a-job.md): a submitted script's `shutdown()` left its groups and named actors in the way of its next `init()`.
- [O421](bugs/O421-output-is-dropped.md): output was dropped while its reader paused.
- [O422](bugs/O422-stop-misses-a-chain.md): `upwell stop` never caught a chain of brief tasks.
- [O1113](bugs/O1113-stop-forgets-a-job.md): `stop` missed a job's work after a restart.
- [M770](bugs/M770-pending-groups.md): a script that ended while it awaited a group kept its others.
- [G3300](bugs/G3300-job-runs-a-later-folder.md): the jobs of a sweep all ran the last configuration. **Still open, in whole or in part.**
- [O2750](bugs/O2750-stop-saved-each-task.md): `upwell stop` took minutes for a long queue.
- [O2753](bugs/O2753-stop-missed-a-waiting-shard.md): `upwell stop` reported success while a shard had no living copy.
- [C1701](bugs/C1701-scripts-executor-drops-calls.md): a submitted script ended before its executor's late calls had run.
- [O1123](bugs/O1123-stop-misses-childrens-tasks.md): `stop` missed the tasks of a job's child processes.
- [O1124](bugs/O1124-job-depends-on-its-submitter.md): a job's groups and GPUs depended on the command that had submitted it.
- [O1126](bugs/O1126-two-signals-under-slurm.md): a preempted script got two signals.
- [O2302](bugs/O2302-ending-script-gave-up-its-cuts.md): a script that died as it was ending ran again from its start.
- [N2202](bugs/N2202-ownerless-task-runs-on.md): a lost shard's task runs on, and cannot be stopped.
- [O1706](bugs/O1706-stop-misses-a-child.md): `upwell stop` missed the work of a child that connected by address.
- [O4350](bugs/O4350-ended-job-keeps-its-cores.md): a job whose script had ended kept its cores for good.
- [O4351](bugs/O4351-ended-jobs-id-is-refused.md): a failed job was listed with an ID that `upwell wait` refused.
- [S7001](bugs/S7001-ended-script-drops-its-saved-calls.md): ended script drops its saved calls.
- [S7002](bugs/S7002-submitted-job-is-lost.md): submitted job is lost.
- [S7008](bugs/S7008-script-killed-as-it-reports-loses-its-snapshots.md): script killed as it reports loses its snapshots.
- [O7061](bugs/O7061-stopped-job-cannot-save.md): stopped job cannot save.
- [O7062](bugs/O7062-entrypoints-tilde-loses-the-results.md): entrypoints tilde loses the results.
- [O7063](bugs/O7063-job-loses-its-output-after-a-command.md): job loses its output after a command.
- [O7064](bugs/O7064-logs-lack-a-detached-actor.md): logs lack a detached actor.
- [O7065](bugs/O7065-logs-drop-a-long-calls-line.md): logs drop a long calls line.
- [O7066](bugs/O7066-drivers-counts-are-lost.md): drivers counts are lost.
- [O7067](bugs/O7067-second-line-of-an-entrypoint-never-runs.md): second line of an entrypoint never runs.
- [O7068](bugs/O7068-shells-variable-is-rewritten.md): shells variable is rewritten.
- [O7069](bugs/O7069-scripts-long-output-is-kept-twice.md): scripts long output is kept twice.
- [O7070](bugs/O7070-list-nodes-ignores-its-address.md): list nodes ignores its address.
- [O7071](bugs/O7071-unplaced-actor-is-called-alive.md): unplaced actor is called alive.
- [O7072](bugs/O7072-list-tasks-stops-at-2000.md): list tasks stops at 2000.
- [O7073](bugs/O7073-recovered-launcher-submits-its-trials-again.md): recovered launcher submits its trials again.
- [O7075](bugs/O7075-long-steps-prints-are-kept-twice.md): long steps prints are kept twice. **Still open, in whole or in part.**
- [O7076](bugs/O7076-tasks-threads-count-twice.md): tasks threads count twice.
- [O7080](bugs/O7080-parked-job-takes-its-cores-back-at-once.md): parked job takes its cores back at once.
- [O7081](bugs/O7081-parked-job-never-goes-on-after-a-death.md): parked job never goes on after a death.
- [O7082](bugs/O7082-urgent-job-waits-for-the-job-that-it-parked.md): urgent job waits for the job that it parked.
- [O7083](bugs/O7083-broken-link-stops-the-job-queue.md): broken link stops the job queue.
- [O7084](bugs/O7084-parking-ends-a-job-with-a-queue-timeout.md): parking ends a job with a queue timeout.
- [O7085](bugs/O7085-launcher-on-one-node-sees-no-jobs.md): launcher on one node sees no jobs.
- [O7086](bugs/O7086-job-cannot-find-itself.md): job cannot find itself.
- [O7087](bugs/O7087-ray-address-of-the-dashboard-is-refused.md): ray address of the dashboard is refused.
- [O7088](bugs/O7088-long-lock-file-cannot-be-submitted.md): long lock file cannot be submitted.
- [O7089](bugs/O7089-linked-script-misses-its-modules.md): linked script misses its modules.
- [O7090](bugs/O7090-latin1-file-name-refuses-the-folder.md): latin1 file name refuses the folder.
- [O7091](bugs/O7091-working-dir-job-imports-the-real-ray.md): working dir job imports the real ray.
- [O7092](bugs/O7092-deleted-job-keeps-its-cores.md): deleted job keeps its cores.
- [O7093](bugs/O7093-deleted-jobs-actor-never-ends.md): deleted jobs actor never ends.
- [O7094](bugs/O7094-two-jobs-get-one-name.md): two jobs get one name.
- [O7095](bugs/O7095-metric-names-break-the-page.md): metric names break the page.
- [O7096](bugs/O7096-actors-name-drives-the-terminal.md): actors name drives the terminal.
- [M7105](bugs/M7105-waiting-script-fills-the-disk.md): waiting script fills the disk.
- [S7200](bugs/S7200-orphaned-actor-loses-its-open-files.md): an actor that ended with its program lost its open files.
- [S7201](bugs/S7201-detached-actors-groups-end-with-a-script.md): a detached actor's descendants lost their placement groups.
- [S7202](bugs/S7202-dead-scripts-tasks-miss-its-named-actor.md): a script's named actor ended ahead of its saved tasks. **Still open, in whole or in part.**
- [S7203](bugs/S7203-dead-scripts-busy-actor-is-suspended.md): an absent driver's actor was suspended while its threads worked. **Still open, in whole or in part.**
- [S7214](bugs/S7214-kept-names-starved-their-tasks.md): named actors that outlived their script starved its tasks.
- [O7600](bugs/O7600-upgraded-snapshot-cannot-list.md): after an upgrade, a restored process cannot list actors or jobs.
- [O7601](bugs/O7601-wait-says-a-listed-job-has-expired.md): `upwell wait` says that a listed job has expired.
- [O7602](bugs/O7602-full-disk-fails-a-finished-job.md): a disk that is briefly full fails a job, and misdates its end.
- [O7603](bugs/O7603-shifted-replay-loses-a-scripts-lines.md): a replay that prints less loses a script's later lines.
- [O7604](bugs/O7604-next-job-costs-an-ended-job-its-last-call.md): next job costs an ended job its last call.
- [O7605](bugs/O7605-ended-job-keeps-room-from-detached-work.md): ended job keeps room from detached work. **Still open, in whole or in part.**
- [O7606](bugs/O7606-ended-jobs-actor-keeps-its-name.md): ended jobs actor keeps its name. **Still open, in whole or in part.**
- [O7607](bugs/O7607-ended-job-stays-parked-for-an-unrelated-wait.md): ended job stays parked for an unrelated wait.
- [O7608](bugs/O7608-urgent-jobs-claim-lies-in-pieces.md): an urgent job's claim lies in pieces.
- [O7609](bugs/O7609-detached-actors-call-keeps-the-allocation.md): detached actors call keeps the allocation.
- [O7610](bugs/O7610-background-child-garbles-a-replayed-log.md): background child garbles a replayed log.
- [O7611](bugs/O7611-gauges-of-ended-actors-push-out-counters.md): gauges of ended actors push out counters.
- [O7612](bugs/O7612-launcher-killed-amid-a-submit-finds-its-name-taken.md): launcher killed amid a submit finds its name taken.
- [O7613](bugs/O7613-ended-jobs-last-calls-miss-its-named-actor.md): ended jobs last calls miss its named actor. **Still open, in whole or in part.**

### libraries: Ray's libraries, and others

- [C1101](bugs/C1101-executor-drops-calls.md): an `Executor` dropped its waiting calls at exit.
- [C1102](bugs/C1102-callback-blocks-all-futures.md): a callback that waited for another pool's future stopped all futures.
- [C1109](bugs/C1109-cancelled-put-takes-effect.md): a `put_async` that timed out took effect.
- [G2](bugs/G2-queue-loses-items.md): `Queue` gave items to readers that had gone.
- [G6](bugs/G6-pool-initialiser.md): what a `Pool`'s initialiser set was not seen by its functions.
- [G10](bugs/G10-pool-initialiser-runs-again.md): a `Pool`'s initialiser made its calls a second time after a node's death.
- [G11](bugs/G11-subclass-of-a-library.md): an actor died with its node if its class inherited from one of Ray's libraries.
- [G20](bugs/G20-joblib-counts-an-old-batch.md): after a failed call, a reused `joblib.Parallel` could raise `AttributeError`.
- [G60](bugs/G60-pool-forgets-between-chunks.md): a `Pool`'s functions began each chunk afresh.
- [G70](bugs/G70-pool-splits-a-sentinel.md): a `Pool`'s process had two copies of one object.
- [G155](bugs/G155-joblib-in-a-replay.md): an actor that had used joblib with Upwell's backend died in its replay.
- [G159](bugs/G159-executor-repeats-calls.md): an `Executor`'s waiting calls were made again.
- [G173](bugs/G173-join-drops-an-unread-imap.md): `Pool.join()` dropped the work of an `imap` that nobody read.
- [G175](bugs/G175-join-read-on-in-an-imap.md): `Pool.join()` hung or raised, as it read on in an `imap`'s input.
- [G240](bugs/G240-actor-ran-a-library.md): an actor that had run Tune, or Dask on Ray, died in its replay.
- [G331](bugs/G331-executor-hides-noise.md): an actor that had used an `Executor` was not saved after noise.
- [G333](bugs/G333-pool-looks-at-every-row.md): a pool with an initialiser was slow to map a closure over a table.
- [G1110](bugs/G1110-info-of-the-next-episode.md): `ActorVectorEnv` reported the next episode's info.
- [G1119](bugs/G1119-train-dies-of-a-drain.md): a run of Train died with its driver's node.
- [G1121](bugs/G1121-train-under-tune.md): Train could not report to Tune.
- [G1122](bugs/G1122-joblib-keeps-an-old-array.md): joblib's calls got the first value of a large array.
- [G1610](bugs/G1610-parallel-iterator-raises.md): `ray.util.iter` raised at the end of a shard.
- [G1711](bugs/G1711-imap-waits-for-its-input.md): `imap` hangs on an input that follows its results. **Still open, in whole or in part.**
- [G2458](bugs/G2458-half-read-imap-hangs-a-script.md): a submitted script with a half-read `imap` never ended.
- [M16](bugs/M16-process-group.md): a `torch.distributed` group hangs after a death. **Still open, in whole or in part.**
- [O9](bugs/O9-submitted-tune.md): a submitted Tune run ended when one node died.
- [R131](bugs/R131-joblibs-processes.md): an actor that had used joblib's own processes died in its replay.
- [R259](bugs/R259-joblibs-old-files.md): a replay was given the names of joblib's first files, which had gone.
- [R260](bugs/R260-joblib-outside-site-packages.md): a replay of joblib hung, or had too few results, if that was not in `site-packages`.
- [R313](bugs/R313-draw-after-joblib.md): a task's draw after joblib's work differed in its replay.
- [R352](bugs/R352-joblib-moved-a-seeded-generator.md): a replay moved a generator that another thread had seeded during joblib's work.
- [M2554](bugs/M2554-rank-catches-a-lost-peers-error.md): a rank that caught a lost peer's error parted from its group.
- [G2460](bugs/G2460-imap-yields-errors.md): `Pool.imap` yields a call's error as a value. **Still open, in whole or in part.**
- [C1703](bugs/C1703-interrupted-get-loses-an-item.md): an interrupted `Queue.get` lost its item.
- [C1704](bugs/C1704-fork-of-a-busy-executor.md): the forked child of a busy executor hung.
- [C1716](bugs/C1716-daemon-keeps-script-alive.md): a daemon thread's executor kept its script from ending.
- [O1117](bugs/O1117-finished-search-changes.md): a submitted script's search came back with other results.
- [O1118](bugs/O1118-run-outlives-its-driver.md): a run of Tune or Train outlived its driver. **Still open, in whole or in part.**
- [O1903](bugs/O1903-second-search-forgot-the-first.md): a death in a script's second search lost what the first one's callbacks had done.
- [O1901](bugs/O1901-failed-run-was-run-again.md): a script's run of Train that had failed was run again.
- [O1900](bugs/O1900-resumed-search-reseeded-the-script.md): a resumed search gave its script other random numbers.
- [O2301](bugs/O2301-live-run-had-free-replays.md): a script that died during a search had its inputs blamed.
- [O1615](bugs/O1615-report-loses-a-callbacks-lines.md): a submitted script's report lost what Tune's callbacks had written.
- [Early](bugs/early.md#after-a-failed-call-a-reused-joblibparallel-gave-that-calls-results-to-the-next): after a failed call, a reused `joblib.Parallel` gave that call's results to the next.
- [S7009](bugs/S7009-library-cleaning-up-aborts-its-worker.md): library cleaning up aborts its worker.
- [S7011](bugs/S7011-tensor-of-an-argument-crashes-its-worker.md): tensor of an argument crashes its worker.
- [B7154](bugs/B7154-one-mujoco-model-slows-a-script-for-good.md): one mujoco model slows a script for good.
- [B7155](bugs/B7155-data-loader-takes-a-second-a-batch.md): data loader takes a second a batch. **Still open, in whole or in part.**
- [R7500](bugs/R7500-first-hook-of-a-thread-enters-malloc.md): a native thread's first hook enters `malloc`. **Still open, in whole or in part.**
- [O7701](bugs/O7701-train-run-dies-when-its-drivers-node-returns.md): train run dies when its drivers node returns.
- [R7702](bugs/R7702-threaded-ranks-never-form-their-group-again.md): threaded ranks never form their group again.

### maps: memory maps

- [F6](bugs/F6-memory-maps.md): an update to an actor's memory map was applied twice. **Still open, in whole or in part.**
- [F85](bugs/F85-children-that-share-a-queue.md): children that shared out a queue lost some of its items. **Still open, in whole or in part.**
- [F121](bugs/F121-thawed-append-after-its-save.md): a thawed machine made the append that it had been waiting to make. **Still open, in whole or in part.**
- [F124](bugs/F124-map-on-a-lost-disk.md): an actor died for good if its memory map was on its machine's own disk.
- [F258](bugs/F258-fixes-that-slow-programs.md): some fixes make programs many times slower, with no failure. **Still open, in whole or in part.**
- [F350](bugs/F350-restore-overwrote-a-maps-file.md): a restore wrote over the file at the path of an actor's memory map.
- [F941](bugs/F941-own-large-map.md): a plain actor adds twice to a large map that it has made.
- [F2655](bugs/F2655-restored-threads-fork.md): a thread's fork stored to a map twice, if its task went on from a cut.
- [F2113](bugs/F2113-read-only-map-misses-replayed-writes.md): a read-only map does not follow a replay's writes.
- [F2701](bugs/F2701-childs-map-stops-the-first-cut.md): a child's map kept its parent from having any output snapshot.
- [F4700](bugs/F4700-first-store-lost-in-a-replay.md): a threaded actor's replay gave a fork a private map, and so lost its store.
- [F4650](bugs/F4650-orphan-stores-with-no-cut.md): a worker stored to a map after its node had died.
- [F4651](bugs/F4651-replay-draws-what-its-map-lacks.md): a task returned draws that its map lacked.
- [K2111](bugs/K2111-restore-with-a-child-hangs.md): a restore with a child process hung if a file had been displaced.
- [K75](bugs/K75-large-map-loses-its-path.md): an actor waited for ever for the file of its large map. **Still open, in whole or in part.**
- [B6400](bugs/B6400-parked-child-runs-during-a-cut.md): a child stored to a huge map again just before its task raised.
- [F7033](bugs/F7033-restored-map-stores-to-the-old-volume.md): restored map stores to the old volume.
- [F7034](bugs/F7034-restored-map-writes-over-anothers-file.md): restored map writes over anothers file.

### membership: membership and restarts

- [A3](bugs/A3-four-of-five.md): four of five nodes were up with every record, and nothing was done.
- [N1](bugs/N1-jammed-leader.md): fifty deaths jammed the leader for good.
- [O2](bugs/O2-interrupted-up.md): `upwell up` erased a cluster whose first `up` was interrupted.
- [O5](bugs/O5-users-files.md): `upwell node --dir D` deleted the user's own files in D.
- [O13](bugs/O13-down-on-backup.md): `upwell down` on a backup ended the original.
- [O18](bugs/O18-probe-keeps-the-port.md): the probe of a free port could keep it.
- [O423](bugs/O423-private-node-skips-hooks.md): a private node did not wait for `__ray_shutdown__` and `__del__`.
- [O1112](bugs/O1112-backup-passes-for-the-original.md): commands for a backup reached the original.
- [S1](bugs/S1-old-founder-disk.md): one old disk of the founder erased the good copies of its shard.
- [S3](bugs/S3-second-cluster.md): a founder with a damaged file founded a second cluster.
- [S4](bugs/S4-anothers-folder.md): a node took over the folder of another user, or of another cluster.
- [S6](bugs/S6-machine-never-returns.md): after a power cut, one machine that never returned stopped the cluster.
- [S9](bugs/S9-founders-folder.md): a founder that was given `--join` opened another folder.
- [S20](bugs/S20-nobody-said-what-to-run.md): a cluster waited for a voter, and only its logs said so.
- [S22](bugs/S22-watermarks-in-a-disk-image.md): watermarks came back with an old image, and vouched for it.
- [S23](bugs/S23-lone-node-waits-for-strangers.md): a cluster of one waited for ever for the nodes of another.
- [S24](bugs/S24-moved-folders-come-back.md): the old folders of most voters, on machines that stayed up, go on without the rest.
- [S60](bugs/S60-two-voters-to-forget.md): with two voters gone, the commands that `upwell status` gave did not bring the cluster back.
- [B6102](bugs/B6102-readmitted-node-stays-emptied.md): a node that was admitted again still passed for an empty disk.
- [S420](bugs/S420-backup-and-empty-disk.md): an old backup and an empty disk outvoted the good machine.
- [S1202](bugs/S1202-first-to-die-is-forgotten.md): a shard was given up although one of its copies came back whole.
- [S1609](bugs/S1609-majority-waits-for-a-voter.md): after every node was killed, a majority waits for the last voter. **Still open, in whole or in part.**
- [S2200](bugs/S2200-copies-that-leave-no-trace.md): folders that were copied without a trace go on without the last voter.
- [O1800](bugs/O1800-sigterm-beside-a-waiting-shard.md): a node with a copy of a waiting shard handed nothing over at SIGTERM.
- [O1801](bugs/O1801-forget-all-forgets-a-booting-voter.md): `upwell forget --all` forgot a voter that was only slow to boot.
- [O1211](bugs/O1211-second-node-hands-nothing-over.md): the second node of two left without handing its shard over. **Still open, in whole or in part.**
- [O1212](bugs/O1212-last-node-drains-for-minutes.md): the last node of a cluster that was being stopped drained for five minutes.
- [O1213](bugs/O1213-forget-all-needs-a-view.md): `upwell forget --all` failed while the cluster waited for a voter.
- [R1214](bugs/R1214-loss-dooms-other-actors.md): a lost shard doomed healthy actors at their next recovery. **Still open, in whole or in part.**
- [O1216](bugs/O1216-resume-ends-too-soon.md): `upwell resume` said that the cluster had gone on while it still waited.
- [S6300](bugs/S6300-jobs-that-cannot-yield.md): two jobs that can give up nothing without loss hold each other up. **Still open, in whole or in part.**
- [S4552](bugs/S4552-the-view-keeps-every-machine.md): the view keeps every machine that has ever joined. **Still open, in whole or in part.**
- [N2203](bugs/N2203-lock-of-a-lost-shard.md): a file stays locked for an actor of a lost shard.
- [O1707](bugs/O1707-node-exits-amid-its-drain.md): a node that was taken for dead during a drain exited with 0.
- [O1715](bugs/O1715-taken-id-is-silent.md): a node whose ID was taken waited in silence.
- [S2205](bugs/S2205-power-cut-as-the-first-nodes-join.md): a power cut just as the first nodes join needs `upwell resume`. **Still open, in whole or in part.**
- [Early](bugs/early.md#found-on-writing-the-tests-for-security-and-for-the-hard-cases): found on writing the tests for security and for the hard cases.
- [Early](bugs/early.md#one-machine-had-a-majority-and-took-its-decisions-with-it): one machine had a majority, and took its decisions with it.
- [Early](bugs/early.md#malformed-bytes-aborted-a-node-or-kept-it-from-starting): malformed bytes aborted a node, or kept it from starting.
- [Early](bugs/early.md#one-made-up-id-stopped-a-node): one made-up ID stopped a node.
- [Early](bugs/early.md#found-on-sixty-machines): found on sixty machines.
- [S7004](bugs/S7004-shutdown-of-a-machine-counts-as-a-crash.md): shutdown of a machine counts as a crash.
- [S7206](bugs/S7206-full-steady-disks-move-every-copy-to-spot.md): full steady disks moved every copy to spot machines.
- [S7207](bugs/S7207-own-values-move-every-copy-to-spot.md): a program's own values moved every copy to spot machines.
- [S7208](bugs/S7208-crowded-steady-node-stops-a-spot-shard.md): a crowded steady node stopped a spot machine's shard.
- [S7209](bugs/S7209-stopping-every-node-leaves-all-on-spot.md): stopping every node left the cluster on spot machines.
- [S7212](bugs/S7212-drain-kills-a-task-for-its-commands-status.md): a drain killed a task for its command's status.
- [S7213](bugs/S7213-shutdown-cuts-a-commands-output-short.md): a shutdown cut a command's output short, and that was saved. **Still open, in whole or in part.**
- [S7215](bugs/S7215-stopping-nodes-one-by-one-leaves-the-votes-on-spot.md): stopping nodes one by one leaves the votes on spot machines. **Still open, in whole or in part.**
- [M7308](bugs/M7308-drain-stops-a-large-shards-driver.md): a drain stopped a large shard's drivers.

### memory: memory and backlogs

- [L5](bugs/L5-skipped-checkpoint.md): a checkpoint was skipped on a short disk, and one death then killed the actor.
- [M2](bugs/M2-small-calls.md): the calls since a checkpoint kill nodes. **Still open, in whole or in part.**
- [M3](bugs/M3-checkpoint-kills.md): a checkpoint kills a large actor. **Still open, in whole or in part.**
- [M4](bugs/M4-large-value.md): one large value kills smaller machines.
- [M5](bugs/M5-nested-cgroup.md): a backlog ignores its node's cgroup.
- [M6](bugs/M6-oversized-arguments.md): a task whose arguments do not fit is retried for ever.
- [M7](bugs/M7-get-beyond-the-store.md): a `get` of more than the store holds is quadratic.
- [M8](bugs/M8-fit-alone.md): tasks that each fit in memory kill one another.
- [M11](bugs/M11-no-descriptors.md): a node without descriptors tells no script.
- [M13](bugs/M13-leaking-actor.md): a leaking actor crashes for ever.
- [M1114](bugs/M1114-store-exceeds-address-space.md): under `ulimit -v` no node started.
- [S25](bugs/S25-inputs-fill-the-disk.md): recorded inputs filled the disks, and every node stopped. **Still open, in whole or in part.**
- [U7](bugs/U7-backlog-in-memory.md): a backlog grew until memory ran out.
- [M1116](bugs/M1116-ended-programs-workers-stay.md): an ended program's workers kept their memory.
- [R1308](bugs/R1308-reply-in-short-memory.md): a reply left with no cut while memory was short.
- [R1804](bugs/R1804-reply-waits-for-its-own-memory.md): an output waited for ever for memory that its own worker had.
- [M2500](bugs/M2500-actors-kill-each-other.md): after a death, actors killed each other for memory, and lost calls.
- [M2800](bugs/M2800-huge-call-waits-for-a-dead-machine.md): work that fits no machine's memory waits while any machine is away. **Still open, in whole or in part.**
- [M2803](bugs/M2803-absent-machine-fails-work-by-memory.md): tasks, and any work during a drain, failed for memory that actors took.
- [M7301](bugs/M7301-depth-stops-at-65535.md): a task's depth stopped at 65,535.
- [M7302](bugs/M7302-generators-id-overflows.md): a generator's item overflows its ID.
- [M7312](bugs/M7312-two-learners-double-a-lone-copys-wait.md): two learners doubled a lone copy's wait.

### mending: `resume --reload`

- [U7113](bugs/U7113-reload-then-death-kills-a-gpu-actor.md): reload then death kills a gpu actor.
- [U7114](bugs/U7114-reload-then-death-resets-a-gpu-actors-state.md): reload then death resets a gpu actors state.
- [U7115](bugs/U7115-reload-skips-an-item-that-a-helper-took.md): reload skips an item that a helper took.
- [U7116](bugs/U7116-death-replays-a-mended-call-with-the-new-code.md): death replays a mended call with the new code.
- [U7117](bugs/U7117-death-undoes-a-mend-of-a-lone-script.md): death undoes a mend of a lone script.
- [U7118](bugs/U7118-reload-is-undone-by-arguments.md): reload is undone by arguments.
- [U7119](bugs/U7119-reload-gives-lambdas-each-others-code.md): reload gives lambdas each others code.
- [U7120](bugs/U7120-reload-mixes-up-a-closures-variables.md): reload mixes up a closures variables.
- [U7121](bugs/U7121-reload-leaves-edits-out-in-silence.md): reload leaves edits out in silence.
- [U7122](bugs/U7122-reload-misses-detached-actor.md): reload misses detached actor.
- [U7123](bugs/U7123-reload-misses-a-jitted-function.md): reload misses a jitted function.
- [U7124](bugs/U7124-reload-misses-a-vector-envs-children.md): reload misses a vector envs children.
- [U7125](bugs/U7125-reload-misses-py-modules.md): reload misses py modules.
- [U7126](bugs/U7126-reload-misses-a-folder-on-sys-path.md): reload misses a folder on sys path.
- [U7127](bugs/U7127-reload-begins-the-training-again.md): reload begins the training again.
- [U7128](bugs/U7128-resume-runs-a-file-for-each-paused-call.md): resume runs a file for each paused call.
- [U7129](bugs/U7129-long-call-silently-begins-again-after-a-reload.md): long call silently begins again after a reload.
- [U7130](bugs/U7130-job-stays-paused-for-a-cancelled-task.md): job stays paused for a cancelled task.
- [U7131](bugs/U7131-cancelled-task-leaves-its-job-paused.md): cancelled task leaves its job paused.
- [U7132](bugs/U7132-reload-cannot-import-a-new-helper.md): reload cannot import a new helper.
- [U7133](bugs/U7133-reload-breaks-a-task-not-yet-run.md): reload breaks a task not yet run.
- [U7134](bugs/U7134-reload-gives-a-new-method-no-super.md): reload gives a new method no super.
- [U7135](bugs/U7135-tune-trial-pauses-and-cannot-be-mended.md): tune trial pauses and cannot be mended.
- [U7136](bugs/U7136-pause-on-error-turns-savepoints-off.md): pause on error turns savepoints off.
- [U7137](bugs/U7137-guard-around-env-step-stops-pausing.md): guard around env step stops pausing.
- [U7800](bugs/U7800-reload-keeps-what-a-called-object-gave.md): a reload keeps what a called object gave to a constructor. **Still open, in whole or in part.**
- [U7801](bugs/U7801-replay-keeps-an-old-result-or-the-wrong-numpy.md): `upwell replay` silently kept an old result, old `py_modules`, or the wrong NumPy.
- [U7802](bugs/U7802-reload-misses-a-function-that-was-passed.md): reload misses a function that was passed.
- [U7803](bugs/U7803-reload-misses-a-line-that-main-has-passed.md): reload misses a line that main has passed.
- [U7804](bugs/U7804-reload-misses-loops-under-way.md): reload misses loops under way.
- [U7805](bugs/U7805-reload-repeats-a-helpers-effect.md): reload repeats a helpers effect.
- [U7806](bugs/U7806-reload-leaves-out-a-helpers-global.md): reload leaves out a helpers global.
- [U7807](bugs/U7807-reload-refuses-a-learners-update.md): reload refuses a learners update.
- [U7808](bugs/U7808-reload-begins-the-overridden-method-again.md): reload begins the overridden method again.
- [U7809](bugs/U7809-unused-launcher-blocks-every-mend.md): unused launcher blocks every mend.
- [U7810](bugs/U7810-reload-refuses-a-task-made-with-options.md): reload refuses a task made with options.

### network: sockets and requests

- [F12](bugs/F12-other-clients.md): requests by httpx, aiohttp and bare sockets were sent again. **Still open, in whole or in part.**
- [F18](bugs/F18-upload-read-whole.md): httpx read a body of unknown length whole before it sent it.
- [F30](bugs/F30-unread-response.md): a request by aiohttp was sent again if only its status was read.
- [F35](bugs/F35-response-across-calls.md): a response by httpx that was streamed across calls was asked for again.
- [F50](bugs/F50-client-with-two-connections.md): a replay emptied a file that had been stored by FTP.
- [F51](bugs/F51-polled-socket.md): a task that had used Redis failed in its replay.
- [F257](bugs/F257-replay-says-something-else-over-tls.md): a replay that says something else over TLS raises.
- [F293](bugs/F293-socket-of-a-frozen-worker.md): a replay could not bind a Unix socket on which its lost attempt still listened.
- [F353](bugs/F353-bound-path-ends-in-nul.md): `bind` refused a Unix path that ended in NUL.
- [F356](bugs/F356-socket-lost-its-mode.md) · [F510](bugs/F510-wandb-run-is-left-empty.md): a Unix socket that a replay bound again lost its mode.
- [F2650](bugs/F2650-upload-times-out-as-one-piece.md): an upload by httpx timed out, since its pieces were sent as one.
- [F1306](bugs/F1306-native-send-showed-a-draw.md): a native send showed a draw that was then lost.
- [K13](bugs/K13-async-actor-on-a-socket.md) · [K512](bugs/K512-image-stays-under-way.md): an async actor that read a socket died in its replay.
- [K50](bugs/K50-transport-unlike-asyncios.md): an async actor's transport lost data with no failure.
- [K70](bugs/K70-datagrams-fill-the-disks.md): an async actor that received datagrams filled the disks, with no failure.
- [K943](bugs/K943-own-connection-is-reset.md): a task's connection to itself was reset.
- [K1522](bugs/K1522-socket-leaves-its-group.md): a restored socket had left its multicast groups.
- [R2303](bugs/R2303-logged-port-reset-a-connection.md): a port in a log cost an actor its connection.
- [R3201](bugs/R3201-send-showed-a-lost-draw.md): a server was sent two keys for one request. **Still open, in whole or in part.**
- [R7711](bugs/R7711-child-makes-local-posts-repeat.md): child makes local posts repeat. **Still open, in whole or in part.**
- [R7712](bugs/R7712-child-at-the-machines-address-forgets-its-requests.md): child at the machines address forgets its requests.
- [R7713](bugs/R7713-own-server-forgets-its-actors-requests.md): own server forgets its actors requests.
- [R7718](bugs/R7718-child-on-a-handed-socket-forgets-its-requests.md): child on a handed socket forgets its requests.

### objects: refs, handles and lineage

- [C2](bugs/C2-ref-expires-in-a-worker.md): a ref or a handle expired while a worker still had it.
- [C12](bugs/C12-dropped-actor-keeps-its-core.md): an actor whose handles were all dropped kept its core and its name.
- [C19](bugs/C19-a-tasks-actors-outlive-their-program.md): actors that a task made outlived their program.
- [C50](bugs/C50-replay-frees-an-actor.md): a replay freed an actor that its task could still reach.
- [C145](bugs/C145-failed-call-had-dropped-a-handle.md): a call that was given up took its actor back to a handle whose actor had ended.
- [G3](bugs/G3-name-splits-in-a-pause.md): `get_if_exists` made a second actor while the first one's maker was paused.
- [G157](bugs/G157-get-if-exists-too-late.md): `get_if_exists` returned an actor that was ending.
- [G294](bugs/G294-ping-overtakes-borrow.md): `get_if_exists` still returned an actor that then ended.
- [R1](bugs/R1-rerun-kills-actors.md): a re-run that differed killed the actors that its task had made.
- [S1200](bugs/S1200-failed-rerun-loses-a-result.md): a re-run that failed lost its result for good.
- [S1201](bugs/S1201-rerun-has-another-context.md): a re-run saw another task ID, and no resources.
- [M1204](bugs/M1204-unbounded-lineage.md): lineage kept dropped inputs, and had no end behind a boxed ref.
- [Early](bugs/early.md#reading-an-id-from-another-cluster-never-returned): reading an ID from another cluster never returned.
- [Early](bugs/early.md#an-actor-that-lost-its-last-handle-in-mid-replay-went-on-without-its-history): an actor that lost its last handle in mid-replay went on without its history.
- [Early](bugs/early.md#a-detached-actor-ended-because-it-had-been-looked-up): a detached actor ended because it had been looked up.

### packages

- [X7138](bugs/X7138-pinned-hash-is-checked-on-one-machine.md): pinned hash is checked on one machine.
- [G7139](bugs/G7139-rebuilt-wheel-kills-a-recovered-actor.md): rebuilt wheel kills a recovered actor.
- [G7140](bugs/G7140-new-job-runs-the-old-wheel.md): new job runs the old wheel.
- [G7141](bugs/G7141-pythonpath-hides-a-pinned-package.md): pythonpath hides a pinned package.
- [G7142](bugs/G7142-pre-in-a-file-is-ignored.md): pre in a file is ignored.
- [G7143](bugs/G7143-projects-uv-settings-change-pip.md): projects uv settings change pip.
- [G7144](bugs/G7144-passing-outage-of-the-index-fails-a-program-for-good.md): passing outage of the index fails a program for good.
- [G7145](bugs/G7145-editable-package-loses-its-models.md): editable package loses its models.
- [G7146](bugs/G7146-two-files-name-one-index.md): two files name one index.
- [G7147](bugs/G7147-trusted-host-is-ignored.md): trusted host is ignored.
- [G7148](bugs/G7148-dead-extra-index-stops-all.md): dead extra index stops all.
- [G7149](bugs/G7149-pips-timeout-option-fails.md): pips timeout option fails.
- [G7150](bugs/G7150-read-only-home-installs-nothing.md): read only home installs nothing.
- [G7151](bugs/G7151-wheel-in-py-modules-lacks-its-needs.md): wheel in py modules lacks its needs.
- [G7152](bugs/G7152-ignored-wheels-give-a-riddle.md): ignored wheels give a riddle.
- [G7153](bugs/G7153-number-sign-in-a-folder-cuts-its-path.md): number sign in a folder cuts its path.
- [G7719](bugs/G7719-version-with-a-leading-zero-installs-on-one-machine.md): version with a leading zero installs on one machine.
- [G7720](bugs/G7720-wheel-in-py-modules-needs-its-neighbour.md): wheel in py modules needs its neighbour.

### partitions: broken links

- [A7](bugs/A7-link-to-the-leader.md): one broken link stopped a driver for as long as it lasted.
- [N1600](bugs/N1600-pauses-add-up.md): every pause held up writes for as long as all earlier ones together.
- [U6](bugs/U6-broken-link-and-restart.md): one broken link and one restart stopped a cluster of three.
- [N1203](bugs/N1203-stale-view-denies-a-node.md): a node that was cut off denied that a newer one existed.
- [N1603](bugs/N1603-drivers-list-of-nodes-goes-stale.md): a driver and its children lost a cluster that was well.
- [N1605](bugs/N1605-reset-link-expels-a-node.md): one link that resets connections gets a node declared dead, over and over.
- [N1606](bugs/N1606-values-take-no-detour.md): a large value waits behind a link that takes no new connections.
- [N1607](bugs/N1607-one-shard-holds-up-all.md): a shard that is down holds up programs that never used it.
- [N1608](bugs/N1608-member-with-few-links.md): a node with few working links stays a member, and its work stands still.
- [O1604](bugs/O1604-status-calls-dead-voters-ready.md): `upwell status` passed off an old view as the present.
- [N2204](bugs/N2204-node-looks-its-name-up-once.md): a joining node looks its cluster's name up only once.
- [Early](bugs/early.md#a-broken-link-between-two-living-nodes-stalled-work-for-as-long-as-it-lasted): a broken link between two living nodes stalled work for as long as it lasted.
- [Early](bugs/early.md#on-a-full-network-deaths-spread-round-the-ring): on a full network, deaths spread round the ring.
- [S7003](bugs/S7003-deaf-rack-drops-its-only-outside-copy.md): deaf rack drops its only outside copy.

### pickles: pickled checkpoints

- [K3505](bugs/K3505-library-elsewhere.md): a library outside the interpreter's folder passed for the user's code.
- [K3](bugs/K3-checkpoint-does-not-load.md): a checkpoint saved but could not be loaded, and its actor died for good. **Still open, in whole or in part.**
- [K4](bugs/K4-pickle-is-trusted.md): a pickle was trusted with no proof that it holds the whole state. **Still open, in whole or in part.**
- [K5](bugs/K5-pickle-changes-identity.md): even a pickle of plain data changed answers.
- [K6](bugs/K6-frames-resumed-by-line.md): frames were resumed by line number, which is not where they were.
- [K7](bugs/K7-pickling-harms-the-actor.md): pickling harmed the living actor. **Still open, in whole or in part.**
- [K2901](bugs/K2901-locals-were-unbound.md): a running function's variables were unbound.
- [K8](bugs/K8-locals-emptied.md): the engine emptied the user's `locals()`.
- [K21](bugs/K21-resource-limits.md): a restored actor had lost its resource limits.
- [K40](bugs/K40-private-node-pickles.md): a private node saved every actor by pickles.
- [K77](bugs/K77-restored-cleanup-closes-a-file.md): a cleanup that came back with a pickle closed another file.
- [K132](bugs/K132-pickled-handle-forgot-its-calls.md): a pickled handle forgot its unfinished calls.
- [K256](bugs/K256-number-in-a-cleanup.md): a small number in a cleanup stopped an actor's pickles.
- [K311](bugs/K311-librarys-descriptor-stopped-pickles.md): a library's descriptor and a small number in a cleanup stopped an actor's pickles.
- [K357](bugs/K357-pickle-of-a-thread-crashes-python.md): on Python 3.10, saving a thread's frame could crash the interpreter.
- [K1408](bugs/K1408-no-pickle-and-no-snapshot.md): an actor that asked for pickles, and could have none, died of a native draw.
- [K1409](bugs/K1409-pickle-misses-a-registry.md): a pickle missed what its actor had changed in a library's registry.
- [K1700](bugs/K1700-pickle-with-working-dir.md): no actor with a `working_dir` could be pickled.
- [K1713](bugs/K1713-own-logger-is-lost.md): a pickled actor lost a logger that `getLogger` had not made.
- [K2002](bugs/K2002-deepcopy-ignores-its-memo.md): after a pickle, `deepcopy` ignored its memo.
- [Early](bugs/early.md#a-checkpoint-changed-its-actor): a checkpoint changed its actor.
- [Early](bugs/early.md#a-restored-actors-views-no-longer-looked-into-their-array): a restored actor's views no longer looked into their array.
- [Early](bugs/early.md#an-actor-that-held-a-wrapper-or-an-exception-died-at-its-first-recovery): an actor that held a wrapper or an exception died at its first recovery.
- [Early](bugs/early.md#a-test-and-a-measurement-of-checkpoints-saw-none-and-passed): a test and a measurement of checkpoints saw none, and passed.
- [Early](bugs/early.md#a-restored-actor-had-lost-part-of-its-state-in-silence): a restored actor had lost part of its state, in silence.
- [Early](bugs/early.md#a-checkpoint-lost-an-actors-thread): a checkpoint lost an actor's thread.
- [S7013](bugs/S7013-changed-global-has-its-old-address.md): changed global has its old address.
- [K7704](bugs/K7704-pickle-drops-its-file-lock.md): pickle drops its file lock.
- [K7705](bugs/K7705-pickle-parts-the-users-of-a-temporary-file.md): pickle parts the users of a temporary file.
- [K7706](bugs/K7706-pickled-connection-opens-another-database.md): pickled connection opens another database.
- [K7707](bugs/K7707-pickle-misplaces-a-growing-file.md): pickle misplaces a growing file.
- [K7708](bugs/K7708-pickle-resets-what-its-readers-know.md): pickle resets what its readers know.
- [K7709](bugs/K7709-pickled-reader-takes-another-file-by-its-inode.md): pickled reader takes another file by its inode.
- [K7710](bugs/K7710-pickle-of-a-deserialized-database-does-not-load.md): pickle of a deserialized database does not load.
- [K7722](bugs/K7722-pickle-drops-a-filelock.md): pickle drops a filelock.
- [K7723](bugs/K7723-pickle-parts-stdout-and-stderr.md): pickle parts stdout and stderr.
- [K7724](bugs/K7724-taking-a-pickle-drops-a-mapped-files-lock.md): taking a pickle drops a mapped files lock.
- [K7725](bugs/K7725-pickle-waits-for-a-lock-that-it-had-given-up.md): pickle waits for a lock that it had given up.

### processes: child processes

- [C3](bugs/C3-child-submits-elsewhere.md): submissions from a `multiprocessing` child returned an ID and never ran.
- [C9](bugs/C9-array-changes-under-a-child.md): an array from the store changed under a forked child.
- [C11](bugs/C11-frozen-node.md): a worker that ended while its child process lived froze its node.
- [F11](bugs/F11-children-run-again.md): pipelines, asyncio's commands and a pool's work were run again. **Still open, in whole or in part.**
- [F60](bugs/F60-child-of-a-threaded-actor.md): a process that a threaded actor forked ended with status 1.
- [F75](bugs/F75-entered-folder-came-back.md): a replay brought back the folders that a command had removed.
- [F252](bugs/F252-subclass-of-a-raw-file-broke-commands.md): a subclass of `io.FileIO` made every later command raise.
- [F330](bugs/F330-streamed-command.md): an async actor that had streamed a command's output died in its replay.
- [F358](bugs/F358-many-files-made-children-repeat.md): the children of a task with many open files appended twice.
- [F980](bugs/F980-two-cuts-for-each-copied-file.md): a copy of 90 files took over ten seconds.
- [F2190](bugs/F2190-forkpty-beside-a-snapshot.md): on Python 3.14, `pty.fork` could hang beside a snapshot.
- [F2900](bugs/F2900-forks-store-twice-after-a-blackout.md): an async actor's forks stored twice after a blackout.
- [G1705](bugs/G1705-spawned-child-names-its-script.md): a spawned child's task could not call the script's functions.
- [G2455](bugs/G2455-spawned-childs-enum-differs.md): a spawned child's enum was unequal to its parent's in an actor.
- [K670](bugs/K670-children-had-no-checkpoint.md): an actor with a child process had no checkpoint.
- [L4](bugs/L4-kept-child-hid-an-error.md): a child that ran inside its parent blocked a `get` that should have raised.
- [O420](bugs/O420-children-outlive-their-worker.md): a crashed worker's simulator lived on, and was stepped twice.
- [O425](bugs/O425-hook-meets-the-old-server.md): a restoring hook meets the server that its actor had started.
- [R23](bugs/R23-forked-childs-entropy.md): an actor that talked to a forked child did not come back.
- [R600](bugs/R600-fork-hung-in-a-replay.md): an async actor hung as it forked in its replay.
- [K901](bugs/K901-fork-inherits-a-held-lock.md): a child waited for ever as it ended.
- [K981](bugs/K981-pending-signal-stalls-a-restore.md): a restore waited for ever if a child had a signal pending.
- [F900](bugs/F900-childs-filter-shows.md): a child process can tell that its system calls are filtered. **Still open, in whole or in part.**
- [R1520](bugs/R1520-fork-inherits-hooks.md): a fork used its worker's turns and snapshots.
- [R2003](bugs/R2003-fork-dies-of-a-breakpoint.md): a forked child died of a breakpoint.
- [R2752](bugs/R2752-fork-of-a-warm-worker.md): a fork of a warm worker raised `SessionLost` as it changed a file.
- [C1613](bugs/C1613-child-after-shutdown-starts-a-node.md): a child that was started after `shutdown()` submitted to a private node.
- [F1312](bugs/F1312-childs-write-cut-short.md): a snapshot cuts a child's blocking write short.
- [C1708](bugs/C1708-forked-child-cannot-use-refs.md): a driver's forked child could not use the refs that it inherited. **Still open, in whole or in part.**
- [S70](bugs/S70-large-input-left-out.md): on a short disk a command's output was not recorded, and one death then killed the actor.
- [R2454](bugs/R2454-childs-interrupt-ends-the-worker.md): a child's SIGINT ended its parent's worker.
- [Early](bugs/early.md#a-tasks-subprocess-could-not-write-to-its-standard-output): a task's subprocess could not write to its standard output.
- [B5803](bugs/B5803-childs-change-logged-ahead-of-its-cut.md): a task raised for a change that its child had not yet made.
- [S7010](bugs/S7010-forked-child-unmaps-its-own-memory.md): forked child unmaps its own memory.
- [S7012](bugs/S7012-fork-beside-getenv-hangs.md): fork beside getenv hangs.
- [M7109](bugs/M7109-inherited-pipe-stops-all-snapshots.md): inherited pipe stops all snapshots.
- [R7700](bugs/R7700-polled-collective-gives-a-wrong-sum.md): polled collective gives a wrong sum.
- [R7714](bugs/R7714-server-child-forgets-its-client-commands.md): server child forgets its client commands.
- [R7715](bugs/R7715-skipped-command-never-feeds-its-pipe.md): skipped command never feeds its pipe.
- [R7721](bugs/R7721-asking-whether-a-send-has-ended-hangs.md): asking whether a send has ended hangs.
- [S7729](bugs/S7729-terminated-child-costs-its-task-a-second.md): terminated child costs its task a second.

### randomness: random numbers

- [F990](bugs/F990-file-kept-a-lost-runs-draws.md): a file kept what a lost run had drawn.
- [R4](bugs/R4-seeds-ignored.md): seeds were ignored, and random numbers repeated.
- [R75](bugs/R75-fresh-seed-in-the-last-turn.md): an async actor was given a new seed before its replay had ended.
- [R110](bugs/R110-new-seed-ahead-of-anothers-call.md): an async actor was given a new seed ahead of a call that rested on the old one.
- [R170](bugs/R170-copy-of-numpys-generator.md): copies of NumPy's global generator all drew the same numbers.
- [R1412](bugs/R1412-initial-seed-is-false.md): an actor's `torch.initial_seed()` did not give its numbers again.
- [G2008](bugs/G2008-retry-mixes-two-draws.md): a generator's retry after an exception mixes two attempts' items. **Still open, in whole or in part.**
- [R3200](bugs/R3200-print-showed-a-lost-draw.md): a print showed a value that a recovery took back.
- [R1717](bugs/R1717-uuid1-shifts-random.md): `uuid1` shifts a seeded generator.
- [B6700](bugs/B6700-seeded-stream-shows-a-lost-draw.md): a recovery took back a number that a global generator had drawn, and a print or a send had shown.
- [B6702](bugs/B6702-background-shows-a-lost-draw.md): native code showed what an actor's background had drawn, ahead of its save.
- [B6703](bugs/B6703-background-never-turns-to-its-reserve.md): a file kept one native draw of an actor's own thread, and the actor had another.
- [B6704](bugs/B6704-image-lets-out-inputs-that-the-chain-lacks.md): a savepoint let out printed draws that a recovery then took back. **Still open, in whole or in part.**

### replay

- [F2107](bugs/F2107-reader-keeps-its-replays-copy.md): a recovered reader never saw what was changed in place.
- [R2355](bugs/R2355-sleeps-lose-their-turns.md): a young async actor died in its replay, after its thread had mapped a file.
- [G1714](bugs/G1714-stand-ins-differ.md): five stand-ins differed from their originals.
- [R24](bugs/R24-slow-search-for-a-preemption.md): a loop of plain Python took 200 times as long in a replay.
- [R40](bugs/R40-other-pythons.md): what was right on Python 3.11 was wrong on others.
- [R73](bugs/R73-polling-loop-stalls-its-replay.md): a replay stood still for seconds in each call that had polled.
- [R96](bugs/R96-harmless-calls-each-saved.md): harmless calls each waited for an image.
- [R112](bugs/R112-moved-caller-waits-for-its-open-call.md): a caller that had moved could not call an actor at which its last call was still open.
- [R292](bugs/R292-moved-actor-calls-itself.md): an actor that had moved, with an open call to itself, could not call itself again.
- [R354](bugs/R354-pause-with-an-empty-handler.md): an actor that an empty handler had woken from `signal.pause()` hung in its replay.
- [R987](bugs/R987-call-arrives-as-a-replay-is-abandoned.md): a call that arrived as a replay was abandoned never ran.
- [R1401](bugs/R1401-traceback-differs-in-a-replay.md): an actor that had replied with a traceback died in its replay.
- [R1115](bugs/R1115-stand-ins-differ.md): two stand-ins differed from their originals.
- [R2004](bugs/R2004-limit-counts-the-engines-frames.md): a traceback with a limit lacked its innermost frame.
- [R2751](bugs/R2751-each-load-searched-every-library.md): each library that a worker loaded had all earlier ones searched again.
- [W2](bugs/W2-dormant-task-repeats-effects.md): a dormant task repeated what it had done.
- [Early](bugs/early.md#a-slow-restore-let-another-caller-in-and-a-replayed-call-got-a-second-reply): a slow restore let another caller in, and a replayed call got a second reply.
- [Early](bugs/early.md#an-actor-with-a-very-long-log-never-came-back): an actor with a very long log never came back.
- [Early](bugs/early.md#the-same-two-holes-by-other-doors): the same two holes, by other doors.
- [Early](bugs/early.md#a-checkpoint-in-the-middle-of-a-replay-forgot-the-order-of-the-calls-after-it): a checkpoint in the middle of a replay forgot the order of the calls after it.
- [Early](bugs/early.md#a-replay-that-left-out-its-calls-counted-as-faithful): a replay that left out its calls counted as faithful.
- [Early](bugs/early.md#a-task-that-ran-again-sent-its-tensors-again): a task that ran again sent its tensors again.
- [B6101](bugs/B6101-savepoint-behind-its-items.md): a generator that was saved as it repeated its items mixed two runs.
- [B6800](bugs/B6800-quick-restore-ends-a-retreat.md): a quick restore changed the error of a task that always crashes.
- [B6100](bugs/B6100-warm-replay-gives-no-warning.md): a replay in a warm worker differed with no warning.
- [Early](bugs/early.md#found-by-the-audits-of-ordinary-programs-and-by-make-chaos-beside-them): found by the audits of ordinary programs, and by `make chaos` beside them.
- [Early](bugs/early.md#the-engines-own-reading-was-laid-at-an-actors-door): the engine's own reading was laid at an actor's door.
- [M7103](bugs/M7103-task-with-a-local-index-fails-after-a-death.md): task with a local index fails after a death.
- [M7306](bugs/M7306-append-raises-index-error.md): an append raised the engine's own `IndexError`.
- [F7418](bugs/F7418-reader-misses-new-weights-without-births.md): with no births, a recovered reader missed a change in place.
- [M7314](bugs/M7314-task-that-has-read-a-local-index-fails.md): a task that has read a local index fails after a death. **Still open, in whole or in part.**

### run: workers that are used again

- [C5](bugs/C5-one-task-to-a-process.md): tasks ran as threads of one process. **Still open, in whole or in part.**
- [L1](bugs/L1-cache-comes-back-empty.md): a `functools.cache` around a decorated function or a class came back empty.
- [L2](bugs/L2-cached-class.md): a class that a module had cached made a re-run apply its calls twice.
- [R2](bugs/R2-calls-applied-twice.md): one difference made a re-run apply all of its later calls twice.
- [R50](bugs/R50-call-site-differs-between-workers.md): a re-run applied its calls twice if only one of its workers had ever mapped a file.
- [R1403](bugs/R1403-task-inherits-from-its-worker.md): a task's calls rested on what earlier tasks had left in its worker. **Still open, in whole or in part.**
- [R2009](bugs/R2009-fingerprints-crash-and-miss.md): the search for inherited state crashed, was slow, and missed some.
- [Early](bugs/early.md#cached-code-outlived-the-modules-that-it-was-loaded-with): cached code outlived the modules that it was loaded with.

### scheduling

- [C14](bugs/C14-waits-that-kept-the-core.md): some waits did not lend out the task's core.
- [C15](bugs/C15-fractions-do-not-fit.md): fractions of a resource were rounded up.
- [G1](bugs/G1-pinned-job-dies-of-a-pause.md): a pause of over ten seconds killed what was pinned to that node.
- [G5](bugs/G5-gpu-index.md): a recovered actor was given another GPU index, so two actors used one device.
- [G8](bugs/G8-waiting-work-takes-the-room.md): work that was waiting took the room of an actor or a group that was being brought back.
- [G9](bugs/G9-group-that-fits.md): a placement group that fitted was never placed.
- [G71](bugs/G71-lent-group-loses-its-other-bundles.md): a group that had given room back lost its other bundles too.
- [G143](bugs/G143-busy-actor-suspended.md): an actor whose own thread was at work was suspended as idle.
- [M10](bugs/M10-wide-task.md): a wide task starves.
- [M14](bugs/M14-pinned-actor.md): a pinned actor is waited for without a word.
- [M15](bugs/M15-second-program.md): a second program waits for the first.
- [M860](bugs/M860-lock-holder-among-a-crowd.md): tasks that share a lock piled up on a crowded machine.
- [N970](bugs/N970-constructor-stands-still.md): on a large cluster a task or actor can stall for a minute. **Still open, in whole or in part.**
- [N861](bugs/N861-actor-never-answered.md): a new actor never answered.
- [N983](bugs/N983-restoring-actor-looks-idle.md): an actor that was loading its checkpoint was called idle. **Still open, in whole or in part.**
- [S1207](bugs/S1207-full-disk-strands-work.md): work waited for a node with a full disk, and nothing said so.
- [M1805](bugs/M1805-removed-groups-are-kept.md): a node kept every placement group that a script had removed.
- [M1806](bugs/M1806-restart-gives-room-to-waiting-work.md): a restart gave the cores of actors with state to waiting ones.
- [M1215](bugs/M1215-killed-work-never-moves.md): work that was killed for memory never tried another machine. **Still open, in whole or in part.**
- [M1217](bugs/M1217-waiting-work-takes-a-lost-bundle.md): waiting work took the bundle of work that had lost its machine.
- [M1218](bugs/M1218-displaced-work-loses-its-resources.md): waiting groups took the resources of work whose node has restarted. **Still open, in whole or in part.**
- [M2801](bugs/M2801-crowded-actors-pause-for-minutes.md): actors that were crowded out paused for minutes beside an empty machine.
- [M2802](bugs/M2802-displaced-parent-goes-before-its-children.md): a displaced task took the last GPU before its children.
- [M2805](bugs/M2805-crowded-actor-gives-its-reservation-away.md): one kill for memory cost an actor its reservation.
- [M2501](bugs/M2501-narrow-actors-go-first.md): narrow displaced actors took the only room that a wide one fitted.
- [M2502](bugs/M2502-actor-is-never-moved-for-room.md): an actor is never moved to make room. **Still open, in whole or in part.**
- [M3101](bugs/M3101-actor-is-sent-to-a-starved-node.md): an actor that has lost its node may be sent to a starved one.
- [S4550](bugs/S4550-fan-out-runs-on-one-node.md): a fan-out ran on one node.
- [S4551](bugs/S4551-departed-nodes-slow-every-call.md): every machine that had left made each call dearer.
- [S4553](bugs/S4553-displaced-actors-stay-where-they-fell.md): displaced actors went to cold nodes, were not counted, and never spread again.
- [S4554](bugs/S4554-many-shapes-are-quadratic.md): tasks that each ask for another amount cost the square of their number.
- [N2201](bugs/N2201-group-of-a-lost-shard.md): tasks wait for ever in a group whose shard is lost.
- [Early](bugs/early.md#a-task-waited-for-ever-beside-idle-cores): a task waited for ever beside idle cores.
- [Early](bugs/early.md#a-booking-blocked-a-healthy-actor-for-ever): a booking blocked a healthy actor for ever.
- [Early](bugs/early.md#a-lost-shard-kept-a-placement-groups-bundles-for-ever): a lost shard kept a placement group's bundles for ever.
- [Early](bugs/early.md#placement-groups-that-had-each-lost-a-bundle-waited-for-each-other-for-ever): placement groups that had each lost a bundle waited for each other for ever.
- [Early](bugs/early.md#a-child-that-ran-unasked-deadlocked-its-parent): a child that ran unasked deadlocked its parent.
- [Early](bugs/early.md#a-chain-that-was-pinned-to-a-dead-node-failed-one-link-every-ten-seconds): a chain that was pinned to a dead node failed one link every ten seconds.
- [Early](bugs/early.md#a-node-that-reached-neither-of-its-global-schedulers-was-given-no-work): a node that reached neither of its global schedulers was given no work.
- [Early](bugs/early.md#overflow-that-fed-itself): overflow that fed itself.
- [Early](bugs/early.md#nice-workers-that-gave-way-to-nobody): nice workers that gave way to nobody.
- [Early](bugs/early.md#a-helpers-window-went-below-zero-and-its-shard-panicked): a helper's window went below zero, and its shard panicked.
- [M7100](bugs/M7100-returning-node-stops-the-run.md): returning node stops the run.
- [M7101](bugs/M7101-rounded-request-starves-its-child.md): rounded request starves its child.
- [M7108](bugs/M7108-third-loss-strands-actors-for-good.md): third loss strands actors for good.
- [M7111](bugs/M7111-waiting-groups-are-quadratic.md): waiting groups are quadratic.
- [M7303](bugs/M7303-recovered-actors-fill-the-survivors.md): recovered actors filled the machines that were left.
- [M7304](bugs/M7304-kernel-kills-a-node-before-its-workers.md): the kernel killed a node before its workers.
- [M7311](bugs/M7311-nearly-full-survivors-take-one-actor-a-minute.md): nearly full survivors take one actor a minute.

### security

- [X1](bugs/X1-working-directory.md): files in the working directory were run as code.
- [X2](bugs/X2-strangers-key.md): `upwell node` took a stranger's key, folder and links.
- [X3](bugs/X3-temporary-names.md): paths with known names in the temporary folder were trusted.
- [X4](bugs/X4-socket-flood.md): a local user with no key froze a node through its Unix socket.
- [X5](bugs/X5-hello-flood.md): TLS hellos with no key kept a real node from joining.
- [X6](bugs/X6-probe-flood.md): a stranger made a healthy node fail its liveness probe.
- [X7](bugs/X7-dashboard-token.md): the dashboard's token was on a command line.
- [X8](bugs/X8-saved-recording.md): `upwell replay --save` wrote secrets for all to read.
- [X9](bugs/X9-replay-in-shared-folder.md): `upwell replay` ran another user's files.
- [X97](bugs/X97-secret-in-a-savepoint.md): a short task's secret reached the disks in a savepoint.
- [X7054](bugs/X7054-job-client-shows-secrets-to-other-users.md): job client shows secrets to other users.

### shared_memory

- [K140](bugs/K140-own-shared-memory.md): an actor that had made a segment of shared memory died in its recovery. **Still open, in whole or in part.**
- [K255](bugs/K255-restore-overwrote-shared-memory.md): a restore overwrote a segment of shared memory that was still there.
- [K310](bugs/K310-second-death-removed-a-segment.md): an actor's second death removed its segment of shared memory.
- [K370](bugs/K370-restore-overwrote-anothers-segment.md): a restore overwrote somebody else's segment of shared memory.
- [K371](bugs/K371-segment-outlives-its-actor.md): a segment of shared memory outlives the actor that made it.
- [K372](bugs/K372-late-tracker-removes-a-segment.md): a dead worker's resource tracker removes the segment of its restored actor.
- [K1523](bugs/K1523-system-v-memory.md): a restored process lacked its System V memory.
- [F7401](bugs/F7401-restored-tracker-removes-a-segment.md): a restored resource tracker removed its successor's segment.

### sqlite

- [F10](bugs/F10-sqlite-in-a-replay.md): a replay ran its SQLite statements again.
- [F16](bugs/F16-rows-drawn-ahead.md): `executemany` drew its rows ahead of running them.
- [F480](bugs/F480-native-change-ahead-of-the-log.md): native code changed the outside ahead of the log. **Still open, in whole or in part.**
- [F801](bugs/F801-own-folder-prevents-snapshots.md): RocksDB on its machine's own disk keeps a job from snapshots.
- [F976](bugs/F976-thread-committed-again.md): a library's thread committed a row to SQLite twice.
- [F1510](bugs/F1510-table-named-temp.md): a SQLite table that was called `temp` got every row twice.
- [F1512](bugs/F1512-subclassed-connection.md): a SQLite connection of the user's own class committed twice.
- [F1513](bugs/F1513-commit-in-doubt.md): a commit in doubt was dropped if another had added a row. **Still open, in whole or in part.**
- [F4301](bugs/F4301-rebuilt-index-revives-a-commit.md): a commit to a WAL that was found not made came back, and was made again.
- [F4302](bugs/F4302-commit-beside-a-blob.md): a transaction that had used a blob was committed twice.
- [F4303](bugs/F4303-blob-write-hangs.md): a task that wrote to a blob hung.
- [F1514](bugs/F1514-replay-with-other-keys.md): a replay with other native keys took the logged commits for its own.
- [F1515](bugs/F1515-open-transaction-gets-new-times.md): an open transaction was run again with the time of the recovery.
- [F1531](bugs/F1531-missing-file-comes-back-empty.md): a file that a recovery lacked came back empty.
- [F2102](bugs/F2102-script-is-run-again-whole.md): a script of SQL that had committed in part was run again whole.
- [F2112](bugs/F2112-database-in-a-given-folder.md): an actor died if its database lay in a folder that the next machine lacked.
- [F2451](bugs/F2451-unusual-sql-is-misread.md): a statement behind a byte-order mark passed for a read.
- [F2452](bugs/F2452-restored-database.md): an actor died if its database was restored from a backup.
- [F2453](bugs/F2453-recovered-transaction-is-stale.md): a recovered transaction undid another's commit. **Still open, in whole or in part.**
- [F2400](bugs/F2400-database-parted-from-its-journal.md): a restore put a SQLite file back apart from its journal.
- [F2700](bugs/F2700-commit-changes-the-cache-size.md): a commit to a WAL changed the file's suggested cache size.
- [F2702](bugs/F2702-finished-transaction-is-replayed-for-ever.md): an actor's replay began again without end.
- [F2707](bugs/F2707-vacuumed-copy-is-nobodys.md): a copy made by `VACUUM INTO` was lost with its disk, or came back stale.
- [F4400](bugs/F4400-cut-waits-for-its-waiter.md): a cut waited for the statement that waited for it.
- [R87](bugs/R87-threads-name-as-a-key.md): a replay's work used what belonged to another thread.
- [R283](bugs/R283-cancelled-task-committed-after-its-rollback.md): a cancelled task that had rolled back went on to commit.
- [F7050](bugs/F7050-sqlite-rows-come-twice-on-a-second-return.md): sqlite rows come twice on a second return.
- [F7703](bugs/F7703-sql-functions-are-not-called-in-a-replay.md): sql functions are not called in a replay. **Still open, in whole or in part.**
- [F7716](bugs/F7716-replayed-connection-follows-a-link-that-has-moved-on.md): replayed connection follows a link that has moved on.
- [F7717](bugs/F7717-replay-repeats-what-an-sql-function-did.md): replay repeats what an sql function did.
- [F7726](bugs/F7726-sql-function-keeps-all-its-arguments.md): sql function keeps all its arguments.
- [F7727](bugs/F7727-replayed-sql-function-reads-other-inputs.md): replayed sql function reads other inputs.
- [F7728](bugs/F7728-nested-query-parts-an-sql-functions-calls.md): nested query parts an sql functions calls.

### steps: retries, cancellation and generators

- [A1](bugs/A1-crashes-add-up.md): crashes that were far apart added up, and killed an idle actor or a long call.
- [A2](bugs/A2-kills-redraw-inputs.md): three kills during one wait threw away a step's inputs, and its calls were applied twice. **Still open, in whole or in part.**
- [A4](bugs/A4-one-kill-counts-twice.md): one kill was counted several times.
- [A5](bugs/A5-bad-call-fails-neighbours.md): one bad call failed every open call of a threaded or async actor.
- [C8](bugs/C8-generator-reuses-an-array.md): a generator with `num_returns=N` gave its last contents N times.
- [C13](bugs/C13-generator-waits-for-the-dead.md): a generator with backpressure waited for ever for a reader that had ended.
- [C147](bugs/C147-replay-cancelled-again.md): a replay's `cancel` interrupted its child a second time.
- [C148](bugs/C148-cancel-went-round.md): a recursive cancel went round for ever in a history that named its own step.
- [G13](bugs/G13-shutdown-hook-is-skipped.md): `__ray_shutdown__` was skipped if the last handle went during a recovery.
- [G171](bugs/G171-retried-generator-mixes-runs.md): a generator's retry gave some items twice, and others never.
- [K9](bugs/K9-alarm-swallowed.md): the snapshot code swallowed what a signal handler raised.
- [R9](bugs/R9-open-call-or-stream-ended.md): an open call or a generator that differed was ended.
- [R10](bugs/R10-retry-given-fatal-input.md): a task's only retry was fed the input that had killed it.
- [R85](bugs/R85-interrupt-left-a-lock-held.md): an interrupt left a lock held for good, with no failure at all.
- [R114](bugs/R114-overlapping-call-uses-up-its-retries.md): an actor died for good when an overlapping call used up its retries.
- [R130](bugs/R130-alarm-was-not-replayed.md): an actor whose time limit had been reached died in its replay.
- [R151](bugs/R151-cancelled-call-is-retried.md): a cancelled call was not retried, but its replay was.
- [R272](bugs/R272-cancelled-call-was-rolled-back.md): a cancelled call was rolled back after others had seen it at work.
- [R273](bugs/R273-cancelled-task-skipped-its-finally.md): a task that was cancelled as its node died never ran its `finally`.
- [R286](bugs/R286-stuck-call-outlived-a-restart.md): `cancel` and `kill` no longer freed a stuck actor.
- [C1405](bugs/C1405-replay-repeats-an-older-cancel.md): a replay's `cancel` interrupted a task again, if another step had cancelled it since.
- [R4150](bugs/R4150-cancel-left-recording-paused.md): a cancelled task left its worker recording nothing.
- [W2007](bugs/W2007-evicted-task-notices.md): an evicted task saw its gauges fall.
- [C1415](bugs/C1415-replay-misses-its-interrupt.md): a task that was cancelled while it was evicted got no `KeyboardInterrupt`.
- [C3100](bugs/C3100-id-dropped-a-cancellation.md): `id()` dropped a cancellation.
- [R2600](bugs/R2600-idle-cut-passed-for-progress.md): a warm task crashed at its marker without end.
- [R1709](bugs/R1709-own-interrupt-ends-the-worker.md): a SIGINT that a task sent itself could end its worker.
- [Early](bugs/early.md#backpressure-ended-a-booking-early): backpressure ended a booking early.
- [Early](bugs/early.md#a-submission-could-still-run-after-its-id-had-been-read-as-expired): a submission could still run after its ID had been read as expired.
- [Early](bugs/early.md#a-gone-drivers-actor-was-ended-while-a-call-to-it-was-in-the-post): a gone driver's actor was ended while a call to it was in the post.
- [Early](bugs/early.md#a-paced-generators-receipt-was-never-collected): a paced generator's receipt was never collected.
- [Early](bugs/early.md#two-cancellations-were-dropped): two cancellations were dropped.
- [Early](bugs/early.md#a-generator-that-diverged-lost-a-saved-item-and-seemed-to-have-been-cancelled): a generator that diverged lost a saved item, and seemed to have been cancelled.
- [Early](bugs/early.md#a-kill-after-a-crash-failed-a-call-whose-reply-had-been-acted-on): a kill after a crash failed a call whose reply had been acted on.
- [Early](bugs/early.md#a-cancelled-task-broke-its-worker-for-other-tasks): a cancelled task broke its worker for other tasks.
- [Early](bugs/early.md#a-cancelled-task-slept-on): a cancelled task slept on.
- [Early](bugs/early.md#the-future-of-a-failed-task-gave-none): the future of a failed task gave `None`.
- [Early](bugs/early.md#a-stream-that-had-diverged-seemed-only-to-have-been-cancelled): a stream that had diverged seemed only to have been cancelled.
- [Early](bugs/early.md#a-kill-that-tired-of-waiting-for-a-booking-failed-a-call-whose-reply-had-been-seen): a kill that tired of waiting for a booking failed a call whose reply had been seen.
- [Early](bugs/early.md#the-cancellation-of-a-call-on-a-hotline-or-of-a-booked-actors-was-dropped): the cancellation of a call on a hotline, or of a booked actor's, was dropped.
- [Early](bugs/early.md#calls-began-after-exit_actor): calls began after `exit_actor()`.
- [Early](bugs/early.md#two-kills-were-taken-for-a-fatal-input): two kills were taken for a fatal input.
- [Early](bugs/early.md#an-actor-died-for-good-when-all-of-its-nodes-workers-were-killed-at-once): an actor died for good when all of its node's workers were killed at once.
- [S7000](bugs/S7000-exit-drops-submitted-calls.md): exit drops submitted calls.
- [S7006](bugs/S7006-crash-is-blamed-on-the-call-before.md): crash is blamed on the call before.
- [S7007](bugs/S7007-ending-actor-passes-the-gate.md): ending actor passes the gate.
- [M7102](bugs/M7102-cancelled-calls-freeze-their-node.md): cancelled calls freeze their node.
- [M7106](bugs/M7106-sixty-fifth-kill-fails-a-long-task.md): sixty fifth kill fails a long task.
- [S7204](bugs/S7204-cancel-overtakes-its-call.md): a cancellation overtook its call, and was dropped.
- [S7205](bugs/S7205-cancel-drops-the-clean-up-calls.md): a cancellation reached the calls that cleaned up after it.
- [S7210](bugs/S7210-snapshots-were-no-progress.md): four kills ended a script that got further each time.

### storage: logs, blobs and full disks

- [F2105](bugs/F2105-native-sync-fails-in-silence.md): a sync that failed after a native change was ignored.
- [M1](bugs/M1-small-values.md): small values that are put kill nodes.
- [M6801](bugs/M6801-full-tmpfs-refuses-slowly.md): a full node in `tmpfs` takes a minute to refuse a batch of puts. **Still open, in whole or in part.**
- [M9](bugs/M9-producers-first.md): all producers run before any consumer.
- [O10](bugs/O10-drain-while-needed.md): a draining node exited just when it was needed.
- [S2](bugs/S2-damaged-logs.md): one bad byte on each of three disks lost every shard.
- [S5](bugs/S5-long-records.md): a task with 10,000 results of 30 kB stopped its shard for good.
- [S7](bugs/S7-hung-disk.md): one hung disk stopped the whole cluster.
- [S8](bugs/S8-room-for-the-log.md): the log filled a disk that was not full, and the nodes could never start again.
- [S10](bugs/S10-slow-learner.md): a node with a slow disk never got its shard back.
- [S11](bugs/S11-nearly-full-disk.md): one nearly full disk failed tasks, though four others had room.
- [S12](bugs/S12-long-replies.md): a call with 18,000 small arguments killed every worker that got it.
- [S13](bugs/S13-dropped-small-values.md): dropping small values freed no room.
- [S14](bugs/S14-very-many-refs.md): a wait for three million refs, or their release, got node after node declared dead.
- [S21](bugs/S21-watermarks-cleaned-away.md): a node whose `/dev/shm` had been cleaned kept no watermarks for the rest of its life.
- [S940](bugs/S940-damaged-swap-file.md): damage to a swap file changed answers.
- [U4](bugs/U4-read-reply-lost.md): a reply that had been read became `ObjectLostError`.
- [U5](bugs/U5-long-history.md): moving a task that had read many files got node after node declared dead.
- [S1205](bugs/S1205-copies-ignore-room.md): copies were placed with no regard to room.
- [S2461](bugs/S2461-put-needs-room-at-home.md): small values are refused if their own node's disk is small. **Still open, in whole or in part.**
- [S1206](bugs/S1206-lone-copy-frees-nothing.md): a shard with one copy could not drop its values.
- [S1208](bugs/S1208-rolling-window.md): a rolling window of small values was refused on disks with room.
- [O1802](bugs/O1802-drain-on-full-disks.md): a drain on full disks lasted five minutes, and ended as a crash.
- [M1803](bugs/M1803-stalled-checkpoint-holds-calls.md): calls waited for ever for a checkpoint that had stalled.
- [O1210](bugs/O1210-commands-destroy-last-copies.md): `declare-lost` and `drain` destroyed the last copies of a waiting shard.
- [S2804](bugs/S2804-tiny-disk-takes-its-shard-back.md): a node whose disk could never have room takes its shard back every few seconds. **Still open, in whole or in part.**
- [Early](bugs/early.md#one-flipped-bit-used-up-a-tasks-retry): one flipped bit used up a task's retry.
- [Early](bugs/early.md#bits-that-flipped-on-each-copy-in-turn-lost-a-blob-and-its-readers-hung): bits that flipped on each copy in turn lost a blob, and its readers hung.
- [Early](bugs/early.md#found-by-the-simulators-seeds): found by the simulator's seeds.
- [Early](bugs/early.md#removed-log-segments-came-back-after-a-power-cut): removed log segments came back after a power cut.
- [Early](bugs/early.md#a-million-queued-tasks-took-their-shard-down-for-good): a million queued tasks took their shard down for good.
- [Early](bugs/early.md#a-half-restored-copy-was-taken-for-the-furthest-and-a-large-value-was-lost): a half-restored copy was taken for the furthest, and a large value was lost.
- [Early](bugs/early.md#one-rotten-copy-and-a-drain-lost-a-blob): one rotten copy and a drain lost a blob.
- [Early](bugs/early.md#one-rotten-copy-and-a-partition-lost-a-blob): one rotten copy and a partition lost a blob.
- [Early](bugs/early.md#a-copy-that-was-never-told-that-it-was-proven): a copy that was never told that it was proven.
- [Early](bugs/early.md#a-task-with-three-million-calls-got-one-node-after-another-declared-dead): a task with three million calls got one node after another declared dead.
- [Early](bugs/early.md#a-reply-could-lend-a-blob-that-was-found-damaged-in-the-same-turn): a reply could lend a blob that was found damaged in the same turn.
- [Early](bugs/early.md#a-starting-node-could-keep-the-damaged-one-of-two-files-of-a-blob): a starting node could keep the damaged one of two files of a blob.
- [Early](bugs/early.md#a-repair-that-never-ended-on-a-path-with-jitter): a repair that never ended, on a path with jitter.
- [Early](bugs/early.md#a-promoted-backup-repaired-at-the-priority-of-awaited-values): a promoted backup repaired at the priority of awaited values.
- [Early](bugs/early.md#a-node-tried-to-write-a-blob-that-it-had-removed): a node tried to write a blob that it had removed.
- [Early](bugs/early.md#the-simulators-audit-jumped-the-clocks-before-its-hold-was-saved): the simulator's audit jumped the clocks before its hold was saved.
- [Early](bugs/early.md#a-put-waited-for-ever-after-its-only-file-was-damaged): a put waited for ever after its only file was damaged.
- [M7098](bugs/M7098-hung-data-disk-stops-the-whole-node.md): hung data disk stops the whole node.
- [M7099](bugs/M7099-frozen-log-disk-stops-its-node.md): frozen log disk stops its node.
- [M7300](bugs/M7300-actor-that-logs-meets-a-frozen-disk.md): an actor that logs meets a frozen disk.
- [M7305](bugs/M7305-node-stays-disk-full-for-good.md): a node whose disk its program had filled once stayed out for good.
- [M7310](bugs/M7310-killing-a-stuck-logger-stops-its-node.md): killing a stuck logger stops its node.

### upgrades

- [F2450](bugs/F2450-upgrade-with-a-new-disk.md): an upgrade together with a new disk lost SQLite rows.
- [R2353](bugs/R2353-upgrade-reruns-child-given-a-traceback.md): an upgrade ran a finished child again, if that had been given a traceback.
- [K400](bugs/K400-gaps-in-the-first-upgrade.md): two gaps in the upgrade from the first release.
- [O1107](bugs/O1107-old-actor-cannot-read-a-function.md): an actor of the first release could not read a job's function.
- [U140](bugs/U140-stale-promise-stops-recovery.md): a promise from a later version stopped a recovery for ever.
- [O1127](bugs/O1127-half-kept-first-release.md): half a copy of the first release passed for whole.
- [O1710](bugs/O1710-upgrade-kills-a-queues-maker.md): an upgrade killed an actor that had made a `Queue`.
- [S7005](bugs/S7005-upgrade-kills-work-that-made-a-queue.md): upgrade kills work that made a queue.
