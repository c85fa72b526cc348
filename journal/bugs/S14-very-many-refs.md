# S14: a wait for three million refs, or their release, got node after node declared dead

**How it showed.** A driver on three nodes put three million small values. `wait` on them took one turn of the node's loop, of 2.6 to 3.8 s
on a busy machine, so the node was declared dead, and so was each that the driver turned to. Dropping one value that held them all kept
the shard from saving too.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** One request, or one record, had no bound on its work.

**Fix.**
- A client waits for a long list, or gets it, in parts of 131,072, and releases refs 8,192 at a time.
- A shard gives up at most 131,072 holds at once, and leaves the rest to later records.

**Tests.** `storage/long_lists_are_read_in_parts.py`, those of `long_wait.rs` and the two `…in_parts` in the client, and `the_refs_in_a_huge_value…` in the store.
The program of three million refs was run by hand, and is not a test.

**Cost.** A wait for only some of such a list may notice them late, by half a second for each part. In a task, a timeout
on such a list may be overrun while its parts keep finishing.

**The turns that were left.** A call with 2.5 million arguments took one turn of 4 s, and still stopped node after node. No list of bounds would be
complete, so the false verdict is gone instead. A thread watches the loop. While one turn has lasted over half a second and is still using the CPU,
it tells the voters, and the leader takes that as an answer (`runtime/src/net/vouching.rs`). The test is `storage/long_turn_stops_node_after_node.py`.
That costs a thread which wakes five times a second, and a new `Hello`.

**A turn of over `--longest-timeout-s`** was still taken for a death, at some ten million arguments. Now a loop that has at least a tenth of a core is spoken for
up to ten minutes, which no request that fits in memory takes. With both timeouts at 1 s, the program above had stopped node after node, and now ends after one turn of
4.8 s. The test is `a_turn_may_outlast_the_longest_timeout…` in the runtime.

**Cost.** All else on that node waits for such a turn. A loop that spins for ever is found after ten minutes, and not after two seconds.
