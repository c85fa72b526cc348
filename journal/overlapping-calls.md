# Recovering an actor with overlapping calls, threads or coroutines

An actor is restored by running its calls again. When calls overlap, or a thread works between them, the log's order no longer decides
the state. The order in which they take turns does.

The first design recorded only the order in which an async actor's coroutines resumed, and the starts and ends of a threaded actor's calls.
Killing a node under ordinary programs showed how little that covered. A parameter server behind a lock died for good. A prefetch thread
was left out of the checkpoint, so the next call hung with no warning. A batcher with a deadline, and now and then `asyncio.as_completed`,
hung for two minutes and then died.

## The options

Only the last was built. The others fell to counter-examples, so they have no figures.

| Option | Why not |
|---|---|
| Hold replies until nothing is running, then checkpoint | A queue's `get` waits for a `put` whose reply would be held |
| A checkpoint with every reply | It has half of each call that is still running, and a poller's calls to other actors are not replies |
| Replay side by side, and compare replies | It was what threaded actors had. Two calls that each count something usually kill the actor |
| Record only the order in which locks are taken | It is exact for code without races. But ordinary Python leans on the interpreter's lock: `if len(self.ready) < 4` takes no other |
| One thread at a time, handing over only where it waits | A thread that waits on a pipe for another deadlocks, and NumPy never overlaps |
| **One thread at a time in the user's code, preempted inside libraries** | Chosen |

## How it works

**Turns.** Each thread that runs the user's code is a *strand*. It counts its synchronisation points, and each turn is recorded with the point
at which it began. Only the user's own requests count, since a library takes its locks differently when its caches are cold. The methods of
the lock and queue *types* are replaced, and only once an actor has a second strand. So locks that the constructor made earlier are covered,
objects keep their classes, and other actors pay nothing.

**Preemption.** A strand that keeps others waiting loses its turn, which can only happen while it has let go of the interpreter's lock. Its
library call goes on, and a trap stops it before the user's next instruction. The record says which instruction that was. It cannot say which
visit, since counting instructions would slow all code. It holds a hash of the integers in the user's frames and in `self` instead, because a loop that
matters nearly always counts something. If the replay never finds the place, it hands over at the next point, and the replies are still compared.

**Event loops.** A loop is deterministic between its waits, once futures and tasks are hashed by a serial number and not by their address. So it
records what each wait brought in, and each time that it read or set. That replaced a gate in front of every coroutine, which left plain callbacks,
and so `wait_for` and `as_completed`, to chance. The loop takes in at most 32 calls a round, and fewer if the last round was slow. That is why a backlog
no longer holds up a timer.

**The background.** What a strand submits outside any step goes in one history for the whole actor. It needs no more than a position, since
the turns fix the order. That history and the turns grow while a checkpoint is being copied, so the checkpoint's record says how much of each it covers.

**Rest.** A thread cannot be pickled, but one that waits at the start of a statement can be built again: call its function, give the frame its
variables, and move it to that line as a debugger does. The interpreter refuses a jump into a `for` or a `with`, and is asked beforehand in a dry run.
The restored thread runs up to its wait outside the record and takes over the saved count. So a replay does not care whether it starts at a
checkpoint or passes one that was never saved.

**An actor that always has a call running** holds new calls back for a checkpoint. Holding them until all have finished would deadlock a queue, so the
limit is twice the slowest recent call, once the last checkpoint is ten times as old as that. Each wait in vain makes the next four times as distant.

## What it costs

Measured with `python -m benchmarks.overlap`, in calls a second, as the median of three runs. The old and the new code ran at the same time on four cores
each, on a machine whose other cores were heavily overloaded. Runs of the same code differed by up to a half, so small differences mean nothing.

| Actor and call | Before | With strands |
|---|---|---|
| Threaded, empty | 7,340 | 8,010 |
| Threaded, a sleep of 2 ms | 1,720 | 1,670 |
| Threaded, NumPy on 20,000 numbers and then a lock | 4,790 | 3,990 |
| The same on 200,000 | 1,260 | 1,030 |
| Threaded, waits for one task | 6,480 | 3,570 |
| Async, empty | 19,200 | 17,500 |
| Async, a sleep of 2 ms | 12,400 | 11,800 |
| Async, awaits one task | 4,980 | 5,070 |
| Async, an empty `to_thread` | 5,670 | 3,540 |
| Plain with a polling thread, empty | 105,000 | 38,600 |
| Plain, sixteen pieces of NumPy in an executor | 70 | 42 |

The aim was to lose no more than a tenth, and six of these miss it. A plain call costs some 16 µs more once its actor has had a thread, a call that hands over
twice about 120 µs more, and work made of library calls under a millisecond long overlaps less.

The first version, `a0281da`, was worse: 2,400 and 580 on the two threaded NumPy rows, and 10,200 on empty async calls, in single runs. Each preemption waited for two ticks of
the monitor, and the thread that takes orders fought the loop for a lock on every call. Then a method that had been seen to do long work and then take a lock did that work
with no turn at all. That gave up exactness for races in that stretch, and [has since been undone](bugs/R111-method-that-locks-ran-without-turns.md).

## Wrong guesses

- That a strand which makes way for others need record nothing until it resumes. If it never did before the failure, the replay ran it on. A learner
  thread with PyTorch showed it.
- That waits come in the same order within one call of the standard library. An executor joins its threads in the order of a set, and `as_completed` takes
  its futures' locks in the order of their addresses.
- That a loop's timers follow from its clock. A delay may come from anywhere, so the time at which each is due is recorded.

## Not solved

Threads that libraries start take no turns, and nor do the callbacks of an event loop that the user runs in a thread. A call that never ends, or a loop
that waits inside a `for` or a `with`, prevents checkpoints. [The page for users](../docs/replay.md#threads-and-coroutines) says how each shows.
