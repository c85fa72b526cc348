# Threads and coroutines without a cut for each output

## The problem

Every output of an actor or a script with a thread or a coroutine waited for a cut, from the thread's start and for good.
At `5b4d25da` one call at a time to an async actor took 3.9 times as long as on Ray, and to a threaded one 5.2 times. A call from a script with an idle thread took 12 times as long.
A PPO with an async inference actor trained 3.5 times slower. Half of all processor time was in the thread `upwell-cuts`.

## The rule

**Recorded turns are an input like any other. An actor or a script has cuts only from an *escape*, which is an event that its turns do not hold, until its next image at rest.**

Until an escape one thread runs at a time, and hands over only at counted points. The log has each hand-over, and what each wait brought.
The bugs that brought cuts (L6, R65, G159, R804, K13) each have an escape. The gate closes before the turn that follows one is recorded. An image cuts the history, so no replay passes it again.

| Escape | Its cuts |
|---|---|
| A preemption, or a callback from a thread that has no turn | End |
| An unrecorded operation, or any `unrecorded()` | End, once no thread is in such a block |
| A change to a file, a read that is not recorded whole, a command or the network | End |
| The collector runs the user's finalizer, closes an async generator or changes a weak container | End |
| A replay that had a preemption, left out a call or went another way | End |
| No image for 5 s of processor time, and for three times as long as one should take to earn | End |
| A library's thread, a native pool, a connection, a descriptor on the loop, a thread's own loop, a writable map | Last |
| A class that names `weakref.ref`, `active_count` or `__wrapped__`; `checkpoint="every_call"`; a machine without the net | Last |

Cuts end after 0.25 s with no escape. That doubles each time, up to a minute, since to begin again takes a new base.
The first preemption waits 0.1 s, unless threads have lost a third of their time in the queue. Once there are cuts, calls that compute run side by side, since no race is run twice.

A script has one long call, so it had no savepoint once it had a thread. It now takes one while its other threads wait, and `Record::CutBackground` takes their turns off the log with it.

## What each change gained

Trials at `5b4d25da`, on three nodes and eight cores of a busy machine. Milliseconds for an operation, medians of three turns of 1.2 s. Single turns differed twofold.

| Change | Row | Before | After |
|---|---|---|---|
| A script's own pipe stays accounted for once it has a child | A step that prints | 28 | 1.5 |
| An async actor begins with no cuts | Async, one at a time | 8.0 | 1.6 |
| | The PPO, steps a second | 1,470 | 1,540 (one run) |
| Cuts end at an image | The PPO | 1,540 | 5,100 |
| So do threads begin with none | Threaded, one at a time | 8.0 | 1.5 |
| | An actor with an idle thread | 8.4 | 2.4 |
| Threads run freely under cuts | NumPy on four threads | 25 | 13 |
| A script has savepoints beside its threads | A script with an idle thread | 15.8 | 2.8 |

**The finished code has not been timed on a quiet machine.** These are from one with 47 to 127 runnable threads on 32 cores, and a busy disk, which slows Upwell's saves and not Ray. They are medians of three turns of 1.2 s with Ray, and all miss their targets.

| Time over Ray's | `5b4d25da`, quiet | Now, crowded (range) | Processor time over Ray's | Target |
|---|---|---|---|---|
| Async, one at a time | 3.9 | 1.8 (1.7 to 2.0) | 1.4 | 0.7 |
| Threaded, one at a time | 5.2 | 2.5 (1.7 to 2.5) | 1.6 | 0.7 |
| An actor with an idle thread | 4.1 | 2.1 (1.3 to 2.4) | 1.3 | 1 |
| A script with an idle thread | 12 | **52** (13 to 70) | 22 | 0.5 |
| Async; threaded, pipelined | | 3.4; 4.9 | 2.0; 2.3 | |
| NumPy on four threads | | 3.5 (2.9 to 3.8) | 1.8 | |

That script reads `/proc` just before it is timed. That is an escape, as a trace showed, so a short turn has cuts. Over one turn of 12 s the row was 0.11 of Ray's time. One that reads no file took 676 µs of processor time for a call, and 508 without its thread (one run).
An empty call costs an async actor 1,400 µs, a threaded one 1,100 and a plain one 480, with 8, 7 and 2 switches (one run, as crowded). The profile is flat.
In turns, as the load fell, `examples/ppo` made 1,837 and 4,874 samples a second, and Ray 4,969 and 5,885. A script's step took 5.6 ms, 10 with tensorboardX and 104 with TensorBoard, whose write waits for a save (one run).

`examples/ppo` was run once through the deaths of its inference actor's node and its script's, after that actor's cuts had ended. It learnt each of 180 fragments once and in order, and TensorBoard had each of 60 points once, as printed.

### On a quiet machine

[The table](../benchmarks/interfaces/README.md#beside-ray) has the last figures. These changes led to them.

| Change | Row | Before | After |
|---|---|---|---|
| A read of a file that is recorded whole is no escape | A script with an idle thread, over Ray's time | 52, crowded | 0.09 in one run; 0.29 on a shared disk |
| An async actor's loop is woken by a lock. The write to asyncio's own socket passed the output gate, so each call waited for a save before it began | A task's call to one, over Ray's time | 0.57 (one run) | 0.28 |
| A plain script's cuts end at its next savepoint, if their cause has passed. One odd event beside a temporary folder had given it cuts for life | A step with four points for TensorBoard, ms of processor time, crowded | 53 | 3.5, as measured with no such folder |
| Memory that asks for huge pages has them again. The allocator had turned them off for the whole process | Page faults for an array of 256 MB | 65,546 | 138 |

The second row's figures are some dozens of commits apart, so not all of that gain is its own.

**The PPO makes 1.05 of Ray's samples, and the target was 1.5.** A simulator's step there, in mean ms of one run:

| The way to the server | Its wait for a batch | The forward pass | The way back | 32 environments |
|---|---|---|---|---|
| 1.6; 0.9 on its own node | 1.6 | 0.7 | 1.4; 0.6 | 6.7 to 7.9 |

So an engine that cost nothing would make about 1.3 times as many as this one, which is still short of the target. Each way between nodes has a save in it. The environments' median is 5.8, and their mean includes the pauses between rollouts, of up to 0.3 s, which were not traced.

A threaded actor that computes takes 2.3 times Ray's time. Its calls queue behind one another, which is an escape, so each reply has a cut of arrays that have all changed.

## Holes that the trials had

| Hole | What closes it |
|---|---|
| The retained log would replay the race if the image that ended an actor's cuts did not load | That image drops it, as a plain actor's does. A script keeps it, since a lost file may call for it |
| An awaited ref was unpickled outside the turns | The loop unpickles it, and so does the turn that settles a future |
| An unrecorded operation was noticed only at the next output, so turns that rested on it could reach the log first | Each entry looks for one |
| An output that came while an image was being written began no cuts | It does, and they wait for that image |
| An actor that is never at rest replayed up to 30 s | It has cuts after 5 s. To take its image between two rounds of its loop needs a checkpoint with open calls, which the node lacks |
| An image's deltas would have gone on from a cutter that cuts had used meanwhile | They begin at the base again |
| A constructor's connection was made again in a replay, to a server that had gone (`test_reserve.py`) | Any use of the outside is an escape. A narrower rule would spare an actor that writes a log, and was not tried |
| A first cut waited 10 s for room on full disks in the middle of a call, on top of that call's own wait (S25) | One that is only a precaution does not wait |
| Calls that run freely under cuts raced in a replay, once a write had put those in reserve (F4304, one run) | They run freely only while the actor has changed nothing outside |

The chain of cuts that have ended stays in the log until the next base, or the next worker. A bare weak reference in a script or a library is not noticed, as in a plain actor.

## Loggers

TensorBoard's and tensorboardX's threads only move records from a queue to a file. So [their writers have none](../python/upwell/_worker/effects/files/event_files.py), and each record is one write to a file that the work item has begun. A replay may make such a write twice, so it is not logged.

A write still waits for one save, since its event has the time in it. So a step that logs ten scalars waits for ten. To gather them needs a moment at which to write the last, and so a thread again.

Two earlier tries had lost or repeated points. One gathered events for a second, and made each batch one append. It read the clock in the engine's own code, which is not recorded, so a replay would split its batches elsewhere than its log had.
That is from reading, and was not reproduced. The writer that was kept reads no clock, and has each point once through six kills (`tests/recovery/test_escapes.py`).

On a quiet machine a script's step took 2.1 ms, and 7.0 with four points (one run). The target of 1 ms more is missed.
To open the file for appending would let the node make the writes with no wait. But on a shared disk each would then take two saves and a sync, and a local file would no longer follow its job. A buffer would hold the last points back for as long as the script logs nothing. Neither was kept.

**wandb is as it was:** that step took 240 ms. It has threads, a socket and a child process, and each `log` reaches all three. Every cut stops the child's threads one by one, and a step had 75 ms of processor time. To spare it, a restored script would have to resume the run in a new child.
**A temporary folder makes it far slower.** The benchmark's row first logged to one, after importing PyTorch, and a step took 83 to 119 ms on a crowded machine. With an ordinary folder it took 2.1.
The first call needed a savepoint, a step with scratch files has output snapshots in place of that, and those had not ended after 10 s. This is not mended.

## What failed, and wrong guesses

- **Turns for libraries' threads.** A script with TensorBoard took 184 ms a step, and F123's points were written twice. One run each, not traced.
- **That cuts could be made cheap.** An empty async call still compares 1,160 pages and changes 340, and pauses 5.2 ms, or 9.1 with PyTorch.
- **That tqdm's monitor was the cost.** It was the script's prints.
- **That to begin without cuts would do.** Real programs have one odd event at their start, so cuts must be able to end.
- **That these turns would serve tasks.** They belong to an actor, in the node and in the worker, and they change every lock in the process for good. So tasks have [their own](task-turns.md).
