# F1414: a task that always segfaulted made its changes four times

**Found by** the tester of the listed bugs. [F3](F3-own-changes.md) had called it a limit.

**Cause.** Each retry forgot the end of the input log, in case an input there was fatal. It did so even if the log had nothing but changes.

**Fix.** A task that dies of a fault, and has logged only changes to files, says so in its last words (`Op::KeepInputs`). It uses a retry, and keeps its log.
Code that exits is treated as before, since it may be counting its attempts in that file.

**Test.** `listed/crashing_task_writes_four_times.py`.

**Cost.** A new request. Such a task has no free re-runs.

## Second fix

A task that had read anything, even a clock, still forgot its changes, and so did an actor's call. Only other inputs get past such a crash, and the changes rested on the old ones. So it now fails, if a change is *lasting*: an append, a commit, a request, or a command whose changes would show twice.

| Where it was repeated | Now |
|---|---|
| The node forgets inputs | Each exact replay says that it has passed such a change (`Op::HasChanged`), so a first run pays nothing. Last words say so for one before a savepoint. The node then fails the step |
| A chain goes back to a waypoint | A cut with such a change ends the waypoints |
| All that followed a marker is done again | The sites of those changes are logged, and the attempt raises if it comes to one |

Code that keeps its progress in a file is let go on, since forgetting is how it is shown that file: it looks there ahead of all its lasting changes, and changes it after one. The first form of this fix failed such a task, which had been right.

**Tried.** To count every change needs no word from the worker, but fails code that only writes a file whole, and gets past its crash rightly. To count an append to a file that is gone by now, or a command that only removes, broke two programs of [F3](F3-own-changes.md). To keep the inputs and use up the retries would never end with `max_retries=-1`.

**Tests.** `listed/crashing_task_with_a_clock_writes_again.py`, and two in `tests/test_crashes.py`.

**What is left.** A file that is read and written whole with one more looks just like a count of attempts, which is a marker (`listed/crashing_task_increments_again.py`). Code that keeps its progress repeats what followed its last note of it, as it would anywhere. A native append after a marker is not counted. A fork's is, where children are followed: no replay starts a fork that had ended, so the node remembers what the first attempt said.
