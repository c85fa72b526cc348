# O1125: the pod of a lost shard was never ready again

**How it showed.** A new volume did not help.

**Found by** the tester of the operator's tools.

**Cause.** A pod's ID followed its name, and a lost shard bars its ID.

**Fix.** With an empty volume, a pod passes over the IDs that are lost.

**Test.** `membership/pod_of_a_lost_shard_is_never_ready.py`.

**Cost.** None.
