# O16: a submitted script that crashed lost its last output

Its output is sent twice a second, by a thread of its own. A segfault took the rest with it, and the stack that `faulthandler` had just
written. A script that crashed at once showed nothing.

A handler for fatal signals, whose turn comes after that of `faulthandler`, now sends the end of both streams to the follower.

Test: `tests/bugs/commands/submit_drops_output_of_a_crash.py`.

Cost: a process whose memory is damaged may take five seconds more to die.

A script that was stopped had no result, and so no output for a later `upwell wait`. `upwell stop` now signals it first, by a task on its
node, and it ends with the status 1: `wait_lacks_output_of_stopped_job.py`. Ending it when its call is cancelled was tried, but the result of a
cancelled call is always an error.

## Still open

Output is saved with the script's result. One that keeps crashing has none, nor has one that stays in native code for five seconds when it
is stopped. A later `upwell wait` then shows only the error: `tests/bugs/commands/wait_lacks_output_of_crashed_job.py`. `upwell logs` has the
latest lines. A script that is killed also loses its last half second. Both need the node to keep the output, in place of the worker.
