# F1414: a task that always segfaulted made its changes four times

**Found by** the tester of the listed bugs. [F3](F3-own-changes.md) had called it a limit.

**Cause.** Each retry forgot the end of the input log, in case an input there was fatal. It did so even if the log had nothing but changes.

**Fix.** A task that dies of a fault, and has logged only changes to files, says so in its last words (`Op::KeepInputs`). It uses a retry, and keeps its log.
Code that exits is treated as before, since it may be counting its attempts in that file.

**Test.** `listed/crashing_task_writes_four_times.py`.

**Cost.** A new request. Such a task has no free re-runs.

**What is left.** A task that read anything before its last change, even a clock, still forgets both, with a warning. Its change may rest on the fatal input. So does an actor's call.

`listed/crashing_task_with_a_clock_writes_again.py` shows what is still open.
