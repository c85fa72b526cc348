# C1: a large declared result had no copy, and could not always be made again

**How it showed.** After one death, `get` hung if only the dead node had the task's resource, or if actors had since taken every
core. If the task's module had been edited, a value that had been read raised `NondeterminismError`.

**Found by** the audit of `d39d859`.

**Cause.** The copy was skipped for any cheap declared task, without asking whether a re-run could be placed or would run the same
code.

**Fix.** Lineage stays, for what it can cover. A result is copied if its task needs anything but cores, if no second node takes
work, if it is an error, if it has a class that the task defined (C10), or if its worker has loaded any module that is not
installed. A re-run asks for no core: it is brief, and the recovery lane has rationed it already.

**Tests.** `tests/bugs/*/uncopied_result_*.py`. `tests/test_lineage.py` shows that the rest is still recomputed.

**Cost.** A program that imports its own modules in its tasks now has all large results copied. That includes `benchmarks/fleet`,
whose earlier figures for recomputing were taken before this. Re-runs may oversubscribe the node that took the shard over. Neither
was measured. Protocol: `Op::Unrepeatable`.

What stayed open: installed packages were trusted to stay as they are, and to agree between machines, while a value is held. After an upgrade
and a death, such a value raises `NondeterminismError`. `tests/bugs/environments/uncopied_result_after_upgrade.py` shows it. No re-run can give the old bytes once the old
code has gone, so the only cure is to copy every result, and to have no lineage.
That was tried, by calling every declared task unrepeatable. The program then passed, but nothing was recomputed any more, so
`test_values_that_nobody_reads_are_not_recomputed` failed. It was not kept, and its cost in speed was not measured.

To copy such values on noticing an upgrade cannot cure it, since the node may die in the same instant. Nor can trusting fewer packages, since NumPy and Python may be upgraded too.

## Knowing which packages made a value

[A job now keeps its own modules](../a-job-keeps-its-code.md), so lineage covers them again. A worker looks at what it has loaded (`_worker/lineage.py`): a result is left to lineage only if each module is one that its code carries,
or Python's own, or one with which every worker begins, which is NumPy. With any other package it is copied. `uncopied_result_after_upgrade.py` is right.

To note a digest of the packages and re-run only where they match was rejected: after an upgrade of every machine none matches, and the value is lost all the same.

**Still open.** An upgrade of NumPy or Python themselves: `uncopied_result_after_upgrade_of_the_base.py`. To distrust those too is to have no lineage. A node could keep hard links to the NumPy that it began with, and start a template on those. That has not been tried.

## Knowing the base

To re-run only where the packages match was rejected too soon. A value that waits for such a node is not lost, as one is that has been found to differ. A program now carries its driver's versions of Python, NumPy and cloudpickle.
A result is left to lineage only by a worker that has those, and no other package, even one that `sitecustomize` loads. A re-run on any other node is refused as an unfit image is, and so moves on, or [waits](K2-snapshot-fits-no-machine.md).
The test is `uncopied_result_waits_for_its_numpy.py`.

The versions could not go with the blob, whose format is fixed. So a script whose own differ from its cluster's has all results copied. To copy everything by default was weighed again, and gives up lineage.
To copy on noticing an upgrade would make the wait rarer, and has not been built. Two builds of one version are taken to be alike, as two machines' processors are.
