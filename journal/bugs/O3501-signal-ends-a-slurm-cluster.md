# O3501: any other signal ended a Slurm job's cluster

**Found by** reading what users of Slurm report. [O1712](O1712-warning-ends-a-slurm-cluster.md) had mended two signals by name.

**Cause.** The launchers knew four signals, and HUP, QUIT, ALRM and the rest ended them. An INT to every process drained the nodes and killed the workers. The idle `cat` that told a broadcast from a signal to the launcher saw only fatal ones.

**Fix.** The launcher handles every signal that it can (`_commands/slurm/signals.py`). Its witness waits for them all and reports each by a pipe. A node starts with the fatal ones blocked, and is drained by the last real-time signal.
A worker traps what it finds blocked, and outlasts it only if a stranger sent it, so `alarm` still ends a task. If it has a child that the signal ends, it [dies with that](O140-preemption-kills-children.md) and is recovered.

**Rejected.** To ignore them all. Children inherit that, so a task could no longer end its own by HUP or INT. USR1, USR2 and the signals that stop a process are ignored so, since the first two are the usual warnings and Slurm sends TSTP to suspend a job.
To have the node heed an INT only from its launcher: that would merge with Slurm's own while both were pending.

**Cost.** The signals of faults, and eight that the engine uses, are not covered. ABRT crashes workers, which are recovered.

**Test.** `deployment/slurm_signal_ends_the_cluster.py` sends 15 signals in both ways.
