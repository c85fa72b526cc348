# O4: a suspended Slurm job erased its own nodes

A launcher took five minutes without a renewal of the job's notice for the script's end, and removed its node's folder. It counted
time for which it was itself stopped.

**Found by** the audit of `d39d859`.

The renewals and the limit are gone. A launcher leaves when the notice is withdrawn, or when Slurm ends it. The wait for machines
to join counts tries, and not time.

Test: `tests/bugs/deployment/slurm_suspend_erases_nodes.py`, with Slurm's variables and no real Slurm.

Cost: if the first launcher is killed outright, a job with `--no-kill` keeps its other machines until Slurm ends it. Machines that
were lent ask `squeue` once a minute whether the job has ended. At first a user's `SQUEUE_PARTITION` could hide the job, and
they left without draining. `tests/deployment/test_slurm.py` now asks a real Slurm.
