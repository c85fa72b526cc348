# F1414: a task that always segfaulted made its changes four times

**Found by** the tester of the listed bugs. [F3](F3-own-changes.md) had called it a limit.

**Cause.** Each retry forgot the end of the input log, in case an input there was fatal. It did so even if the log had nothing but changes.

**Fix.** A task that dies of a fault, and has logged only changes to files, says so in its last words (`Op::KeepInputs`). It uses a retry, and keeps its log.
Code that exits is treated as before, since it may be counting its attempts in that file.

**Test.** `files/crashing_task_writes_four_times.py`.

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

**Tests.** `clocks/crashing_task_with_a_clock_writes_again.py`, and two in `tests/test_crashes.py`.

A fork's append counts where children are followed: no replay starts a fork that had ended, so the node remembers what the first attempt said.

## Native appends, and forks with no cluster

A native append was on the input log, but counted for nothing, so each retry that forgot made it again.

| Option | Outcome |
|---|---|
| Count it as lasting, as Python's is | Weighed on paper. A library that appends its error to a log and exits, as MuJoCo does, would never be given other inputs, and it is rightly given them today |
| Fail only when the append comes again | Chosen. The worker numbers a step's appends to each file (`Op::HasAppended`), and the node keeps the last of each attempt that crashed. One that is announced with no higher a number (`Op::WillAppend`) raises, whether a marker, a waypoint or forgetting led there |

It is no repeat if the file has been cut back or replaced, if the step has looked at it first, or if the step keeps its progress in a file. With no cluster each native append now waits for one answer from the node.

With no cluster nothing follows a child, so a `multiprocessing` child that is joined says itself whether it has made a lasting change.

**Tests.** `test_crashing_code_raises_ahead_of_a_native_append_that_it_has_made` and the two after it, and `test_so_does_code_whose_fork_has_appended`, which is no longer skipped with no cluster.

## Given up

**A file's increment** (`steps/crashing_task_increments_again.py`). Take `write(n := read() + 1)`, followed in one task by `if n < 3: crash()`, and in the other by `crash()`. Up to the second attempt's write, the two leave the same log, disk and system calls.
The first counts its attempts, and needs that write. The second keeps a total, and must not make it. To [raise ahead of it](../patches/refuse-every-repeat.diff) was tried: the total stayed at 1, and the task that had returned with 3 raised too. That is how most tests of retries are written.

**What followed the last note of progress.** Two tasks write a row's number to a note, append `tick`, and crash after the second. One resumes at the noted row, and the other after it. Both leave the same log and disk, and each retry then appends `tick`.
For the first that is a repeat, and it ends with five of four. For the second it is the next row, and it ends with four. Only the note's meaning tells them apart. To fail all such code was the first form of the second fix, above.

**With no cluster, a bare fork's append, or an unjoined child's.** Such a child is started again by every replay. To [follow every fork there too](../patches/follow-forks-with-no-cluster.diff) was tried, and both then raised with one line in the file, where there had been four.
But with no cluster there is no snapshot to go on from. So after one kill a task whose fork had refilled a folder raised too, which is right today. And a fork's 50,000 small writes took 0.72 to 0.76 s, against 0.04 to 0.07, with no failure at all.

## A second reading

It found the proofs sound, and six kinds of native append made once. One that came ahead of a look at a marker passed for resumable code's, and was made twice. That now raises.
A native append to a file that the step had looked at first is still repeated, as Python's is: that is the increment's case, with the file's size as the count.
