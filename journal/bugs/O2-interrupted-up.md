# O2: `upwell up` erased a cluster whose first `up` was interrupted

The nodes came up all the same, and were used. The next `up` took the cluster for one that nobody knew of, and removed it.

**Found by** the audit of `d39d859`.

Now `up` never removes what an earlier command made. It starts node 1 alone, notes that the cluster is founded, and only then
starts the rest, so the next `up` can always go on. It clears up after itself only if a node of a cluster that it has just made
exits, and every node that has a log answers that it has had no work. A first version asked nobody, so an `up` that had been
suspended erased what was stored meanwhile.

Tests: `up_after_ctrl_c_erases_cluster.py` and the two `resumed_up_*.py` in `tests/bugs`.

Cost: the first `up` waits for one node's start more. It was not measured.

A drill that was interrupted in its own first `up` removed the folder and left a node running. It now runs `down` if the folder has a cluster:
`interrupted_drill_leaves_a_node.py`.
