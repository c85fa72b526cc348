# O2753: `upwell stop` reported success while a shard had no living copy

**Found by** the tester of the operator's tools.

**How it showed.** When the shard's machines returned, the job's task ran again, for good.

**Cause.** A round counted as complete once every living node had answered.

**Fix.** The command gives such a shard 5 s to get a primary. Then it stops all the rest, and fails, naming the shard's node. Run again once that is back, it ends what is left.

**Weighed.** To have the coordinator remember a stop, and tell the shard when it returns, would change its stored state.

**Test.** `jobs/stop_misses_a_waiting_shard.py`.

**Cost.** While any shard waits, stopping a job exits with 1, even if that shard has none of its work.
