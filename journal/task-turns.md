# A task that makes calls beside its threads

## The problem

Nothing recorded the order of a task's threads, so each of its calls waited for a cut of the process. A producer with a thread that reads its results made 90 tasks a second on a node of one core. The customer's peak is 750, and Ray makes 660.

## Options

| Option | Tasks a second | Outcome |
|---|---|---|
| A cut for each call, as it was | 90; 380 with a pool of 16 | |
| [Do not wait for the cut](#running-ahead-of-a-cut) | 364; 260, on a crowded machine where a plain loop made 3,868 | Kept, for all that still has cuts. One cut covers what is under way, so a pool gains nothing |
| Record who takes the interpreter's lock | Not built in the engine | The engine's own code lets go of it at other moments in a replay |
| An actor's turns | Not built | They are kept in an actor's records, cost hundreds of µs for a call, and change every lock for good |
| Turns from the first thread on | Not built | A replay would begin in a worker with another past. Any pool that computes would first stand in line, though it makes no call. And one odd event would bring cuts for good |
| **Turns from a savepoint on** | 2,200; 2,116 | Chosen |

The last row is of eight nodes of one core on a quiet machine, with two producers on each, in one run of 5 s. A plain loop made 7,183 there, and asyncio 1,852.
Those 5 s include the first second, which has cuts. After it a lone producer made 14,000 a second with a reader, and 9,000 with a pool.
Over 12 s, and with the base kept and full nodes no longer trading tasks, the same nodes made 5,285 and 4,510 (one run). The target was 3,000. asyncio, whose profile is flat, was not timed again.

## How it works

A task begins as it did. Once 32 calls have had cuts, and a quarter of a second has passed with no other cause for them, its threads begin to take turns. It takes a savepoint when all of them wait, and that ends its cuts.
From there [an actor's rule](escapes.md) holds, with the same escapes. A task that makes few calls never has turns, and neither do the main job's waiters.
A task that has cuts for what an earlier one has left in its worker goes the same way, with or without threads, since the savepoint holds that.

At first the end of a task's cuts dropped their base, so the worker's next task wrote a new one. That took 0.4 to 0.6 s, mostly to compress it, and its first result came after 0.8 to 1.2 s. With the base kept it comes after 0.3 (on a crowded machine, two runs).

- **A point** is a call, a `get`, a `wait`, a sleep, or a wait for a lock or a `SimpleQueue` that is not free. Each turn that follows one is an entry in the task's input log, so no record and no node has changed.
- **A thread takes a lock only in its turn.** Whoever ends a turn asks each waiter's lock whether it is free. So no release is intercepted, and whether a wait has timed out follows from when its turn came.
- **Nothing is preempted.** A turn of over 1 ms that keeps another thread waiting is charged to a credit, to which each call adds 5 ms. When that is spent the turns end, and begin again after twice as many calls, up to 4,096. A replay's last turn [is given longer](bugs/B5800-replay-cuts-its-last-turn-short.md).
- **A replay begins in the same process,** so imports, addresses and pools are as they were.
- **A thread keeps its last turn until it has gone,** so that `join` and `is_alive` are repeatable.
- **The standard library's timeouts** go by a recorded clock meanwhile. The older records of queues, events and futures rest, since their replays wait in other ways.

**Every thread must have joined by the savepoint.** One that was asleep in a real wait could wake at any moment of a replay. We weighed watching such threads in `/proc`, which fails for a wait with a timeout, and for the main thread, which reminders wake.
So from a task's first thread on, its waits are made in slices of 0.1 s. A thread that an earlier task has left in a real wait keeps that worker's later tasks from turns.
A thread that sleeps need not have joined, as it asks for a turn when it wakes. At first that went for any thread, though a bare `_thread` or an earlier task's has no name to ask by. Such a task raised `NondeterminismError` after a kill, which a second reading found.

**A reader behind a backlog** stays in its `get` for longer than the 0.3 s that a savepoint waits. On 128 nodes that kept producers in their cuts, which kept the backlog. So a second try waits for 3 s, if only readers are in its way.

## Running ahead of a cut

A submission that is held for a cut has not reached the node, so the output gate's question would overtake it. The gate now first waits for that cut, and so does `os._exit`.
After a change to the outside eight submissions wait as before. Their cuts find the thread at rest, where a later one might find it in the middle of the next change, and be kept in reserve.
A signal's handler, and the threads that save the process, cannot wait for a cut. They pass, as they pass inputs that wait for one.

## Evidence

`tests/recovery/test_task_turns.py` has threads race to add to a chain, through queues, timeouts, pools and brief threads. Each of three tasks is killed eleven times, around an escape and a turn that never ends, and its chain is whole.
With the log of turns ignored, none of the three ended within 200 s. The simulator's workers run ahead of their cuts under its usual oracle.

## Left

- R804 is as it was. The main job's waiters outlive their tasks, so no task's log can hold their order.
- A ref's future, or an `await`, ends the turns, since the thread that completes those takes none.

## A spin as the turns began

`by_pool` sometimes never saw its cuts end, which was first put down to load. On a quiet machine three of six runs hung, with a thread that spun in `acquire` and held the interpreter.
By reading, another had won the `RLock` in a real wait just before the turns began, and needed the interpreter to say so. The lock looked free, so the spinner was given turn after turn. A thread whose turn ends in a refusal now lets go of the interpreter once.

## Turns that ended for want of a core

After that mend `by_pool` still took over 75 s beside a heavy load. A trace showed no hang. The turns ended within three calls of each beginning, and the gap before the next doubled to 512 calls with cuts.
A turn was charged its whole length, though its thread had mostly waited for a core. It is now divided by how much the thread has queued in its life, by 16 at most, so that a turn which spins still ends.

On four cores beside six busy loops and other load, one run each: before, the turns ended four times in 118 s, of which the test asks for one or two. Afterwards they ended where it asks, and once because the threads had not come to rest within 0.3 s.
That run still met the test's limit of 120 s, since its restores took up to 19 s each. Without those loops it takes 14 s.

`test_workers_ahead[beside_a_lock]` was flaky under load too. Its lock brings one savepoint, so the next falls due far sooner than a task's first. One that is under way as the backups are frozen keeps the worker from getting ahead, as it should.
An interval of 0.05 s gave that timeout in one run of three. Load alone did not, in five, so the cause is likely and not proved. Those tests now have no periodic savepoints.
