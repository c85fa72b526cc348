# O16: a submitted script that crashed lost its last output

Its output is sent twice a second, by a thread of its own. A segfault took the rest with it, and the stack that `faulthandler` had just
written. A script that crashed at once showed nothing.

**Found** during the work on these fixes. The check that showed it is not recorded.

A handler for fatal signals, whose turn comes after that of `faulthandler`, now sends the end of both streams to the follower.

Test: `tests/bugs/jobs/submit_drops_output_of_a_crash.py`.

Cost: a process whose memory is damaged may take five seconds more to die.

A script that was stopped had no result, and so no output for a later `upwell wait`. `upwell stop` now signals it first, by a task on its
node, and it ends with the status 1: `wait_lacks_output_of_stopped_job.py`. Ending it when its call is cancelled was tried, but the result of a
cancelled call is always an error.

Output is saved with the script's result. One that kept crashing or being killed had none, nor had one that stayed in native code when it was
stopped, so a later `upwell wait` showed only the error. The files through which the output passes now have names, in a private folder of the
machine, until the script ends (`_script_files.py`). If the job has failed, `wait` asks every node for them by a task.

Tests: `wait_lacks_output_of_crashed_job.py` and `wait_lacks_output_of_killed_job.py`.

That was the last 64 MB of each stream, with no copy, so it was lost with its machine. Now the node finishes the step by the script's will ([O11](O11-script-os-exit.md)) if a crash or a kill
was that of its last attempt. The result has all of that attempt's output and its signal, and is saved as any other. `upwell stop` has a second signal, with a native handler, for a script
that stays in native code. The files are still read for a job that is stopped between two attempts, or whose last attempt died while it was being restored.

Tests: `wait_lacks_output_of_crashed_job_on_lost_node.py` and `wait_lacks_output_of_job_stopped_in_native_code.py`. Cost: after each crash the node reads the output that has not been saved, whether or not it is the last.
