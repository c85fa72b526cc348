# O12: under Slurm a node that died was never started again

Its launcher left, and removed its folder. On two machines the script then hung. Now every launcher, the first too, starts its
node again on the same folder and port, with `--join`. A node that has drained stays away.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/deployment/slurm_never_restarts_node.py`, with Slurm's variables and no real Slurm.
`tests/deployment/test_slurm.py` required that the node stay dead, and now requires it back. It cost nothing.
