# S23: a cluster of one waited for ever for the nodes of another

**How it showed.** Two clusters with the same key and node IDs were used in turn on one machine. The one with a single node did not start again.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** It found the other founder's watermarks, and so waited to hear from [that one's contacts](S1-old-founder-disk.md).

**Fix.** The contacts count only for the cluster that they are of, and only if the disk has been found short of its watermarks.

**Test.** `membership/lone_node_waits_for_another_cluster.py`.

**Cost.** None.
