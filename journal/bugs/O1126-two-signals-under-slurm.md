# O1126: a preempted script got two signals

**How it showed.** The second killed it in the middle of its save.

**Found by** the tester of the operator's tools.

**Cause.** The launcher passed on a signal that Slurm had sent to every process.

**Fix.** An idle child shows whether the signal went to all.

**Test.** `jobs/preempted_script_gets_two_signals.py`.

**Cost.** A signal to the launcher alone reaches the script a second later.
