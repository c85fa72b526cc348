# F4450: a result overtook an append that then failed

**How it showed.** A task that ran ahead appended a few lines and returned. The file then refused them, as at a quota, and the driver had the result with lines missing. No release has it.

**Found by** reading, once results no longer waited for [deferred appends](../node-appends.md).

**Cause.** A failed append stops holding the saved mark, and its work item's later outputs are held in its place. This result was in the log already.

**Fix.** If a call, an item or a result of that worker's follows the append, the mark stays held while the write is tried again. That stops all of the shard's work, including any that would make room, so it lasts for 30 s at most.
To hold only that result would not do: other workers may have been shown it, and messages to other shards go in order.

A second reading found that a failed sync also let go of the mark, for the second until the file was settled. It is now held through that. No program shows this.

**Left.** After those 30 s a call or a reply is shown, and the lines are late, with a warning. If the node has died meanwhile, only a reply counts as having overtaken. [M7307](M7307-failing-log-holds-up-other-work.md) mended the rest.

**Tests.** `appends/result_overtakes_a_failed_append.py`.
