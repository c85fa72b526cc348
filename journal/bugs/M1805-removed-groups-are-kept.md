# M1805: a node kept every placement group that a script had removed

**How it showed.** In a soak of 30 minutes the work items rose by one for each group, to about 400.

**Found by** that soak, `python -m benchmarks.endurance soak`.

**Cause.** The script held each group that it had made, in order to list it.

**Fix.** It keeps only the description of one that it has removed.

**Test.** `scheduling/removed_groups_are_kept.py`.

**Left as it is.** A group that a task or an actor has made keeps its few hundred bytes until its program ends.
