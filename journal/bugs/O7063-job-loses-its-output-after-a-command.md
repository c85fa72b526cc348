# O7063: job loses its output after a command

**Found by** a tester of 0.3.0. A submitted script runs a command that prints, and its node dies. Lines that the script prints afterwards are in no log. Takes: one ordinary fault (a node's death, a worker's kill, or being parked). Seen: the script runs `uname -a` and `ls` once, as a job may run `nvidia-smi`, and then prints 12 lines. After the recovery `upwell logs` lacks the last lines, or has a part of one, with no mark. `upwell wait` lacks all that the commands printed. Right: both have every line once, as with no fault.

**Cause, from reading.** The job's shard keeps the script's bytes by their offsets (store/src/tables/job_output.rs:128, `take_early`), and drops those below the size that it has. A replay does not run a finished command again, and does not put back what that wrote to the inherited descriptor (_worker/effects/processes/commands.py). So the recovered stream is shorter, and as many new bytes are taken for repeats.

**Fix.** None yet. The tester proposed: record the stream's size after each command, with the bytes that it added, and write those in the replay.

**Test.** `tests/bugs/jobs/job_loses_its_output_after_a_command.py`.
