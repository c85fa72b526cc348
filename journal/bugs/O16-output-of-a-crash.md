# O16: a submitted script that crashed lost its last output

Its output is sent twice a second, by a thread of its own. A segfault took the rest with it, and the stack that `faulthandler` had just
written. A script that crashed at once showed nothing.

A handler for fatal signals, whose turn comes after that of `faulthandler`, now sends the end of both streams to the follower.

Test: `tests/bugs/commands/submit_drops_output_of_a_crash.py`.

Cost: a process whose memory is damaged may take five seconds more to die.

A script that was stopped had no result, and so no output for a later `upwell wait`. `upwell stop` now signals it first, by a task on its
node, and it ends with the status 1: `wait_lacks_output_of_stopped_job.py`. Ending it when its call is cancelled was tried, but the result of a
cancelled call is always an error.

Output is saved with the script's result. One that kept crashing or being killed had none, nor had one that stayed in native code when it was
stopped, so a later `upwell wait` showed only the error. The files through which the output passes now have names, in a private folder of the
machine, until the script ends (`_script_files.py`). If the job has failed, `wait` asks every node for them by a task.

Tests: `wait_lacks_output_of_crashed_job.py` and `wait_lacks_output_of_killed_job.py`.

## Still open

That is the last 64 MB of each stream, from about the last savepoint on. `wait` says how much came before. It has no copy, so it is lost with its machine:
`wait_lacks_output_of_crashed_job_on_lost_node.py`. What was printed in the instant before a SIGKILL may not have reached the file. A fix would save
output in the cluster as it is printed, and keep it for as long as the job's error. That has not been tried.
