# O295: under Slurm, a node that was killed as it started was not started again

**How it showed.** The second machine's node was killed before it listened. The script waited five minutes for it, and the job failed.

**Found by** programs written to test the operator's tools.

**Cause.** A node that ended before it had an address was taken for one that cannot start.

**Fix.** One that SIGKILL has ended is started again (`_slurm/node.py`).

**Test.** `deployment/slurm_node_is_killed_as_it_starts.py`.

**Cost.** None.

**Limits.** If the first machine's node dies before it has founded the cluster, the job fails at once and says so. Nothing has run by then.
