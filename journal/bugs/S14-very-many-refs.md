# S14: a wait for three million refs, or their release, got node after node declared dead

**How it showed.** A driver on three nodes put three million small values. `wait` on them took one turn of the node's loop, of 2.6 to 3.8 s
on a busy machine, so the node was declared dead, and so was each that the driver turned to. Dropping one value that held them all kept
the shard from saving too.

**Cause.** One request, or one record, had no bound on its work.

**Fix.**
- A client waits for a long list in parts of 131,072, and releases refs 8,192 at a time.
- A long `get` has its node watch for errors in 262,144 of the other refs at a time.
- A shard gives up at most 131,072 holds at once, and leaves the rest to later records.

**Tests.** `what_is_ready_is_found_in_any_part_and_the_timeout_is_kept` in the client, and `the_refs_in_a_huge_value…` in the store.
The program of three million refs was run by hand, and is not a test.

**Cost.** A wait for only some of such a list may notice them late, by half a second for each part.

**Left.** These are still one turn: storing one value with millions of refs in it (1.1 s for three million), a call with that many arguments,
and a `get` of that many that has met an error or has a timeout.
