# O1712: Slurm's warning of a time limit ended the cluster

**Found by** the tester of the operator's tools.

**Cause.** The launchers had no handler for SIGUSR1, and their nodes end with them.

**Fix.** They treat SIGUSR1 and SIGUSR2 as they do SIGTERM. Their nodes and workers ignore both.

**Test.** `tests/bugs/deployment/slurm_warning_signal_destroys_cluster.py`.
