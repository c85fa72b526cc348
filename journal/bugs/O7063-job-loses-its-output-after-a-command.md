# O7063: job loses its output after a command

**Found by** a tester of 0.3.0. A submitted script runs a command that prints, and its node dies. Lines that the script prints afterwards are in no log. Takes: one ordinary fault (a node's death, a worker's kill, or being parked). Seen: the script runs `uname -a` and `ls` once, as a job may run `nvidia-smi`, and then prints 12 lines. After the recovery `upwell logs` lacks the last lines, or has a part of one, with no mark. `upwell wait` lacks all that the commands printed. Right: both have every line once, as with no fault.

**Cause.** A replay skipped the command, and did not write what that had printed. So the stream was shorter, and the job's shard took as many new bytes for repeats.

**Fix.** The command's record has what the script's streams were given while it ran, up to 16 MB of each, and the replay writes that again. [How output is kept exactly](../exact-output.md).

**Test.** `tests/bugs/jobs/job_loses_its_output_after_a_command.py`. `tests/test_job_output.py` has the other sorts of code.
