# R292: an actor that had moved, with an open call to itself, could not call itself again

**How it showed.** An async actor began its loop by a call to itself, on the node that had made it. That node died. Its next call to itself was never sent.

**Found by** programs written to test the fixes to the cluster.

**Cause.** R112's fence was sent when the actor had left the tables, and had no forward yet. So the old shard took it for ended, and dropped the fence.

**Fix.** Fences are sent after the job (`store/src/tables/progress.rs`).

**Test.** `replay/moved_actor_cannot_call_itself.py`.

**Cost.** None.
