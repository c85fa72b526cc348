# One deadline for a flush

**Problem.** There were seven ways to ask for a save: `hasten`, `hasten_soon`, `after`, `eventually_after`, `post`, and the starting and stopping of
pooled letters. Beside them were three kinds of haste, and a timer in the code that pairs a submission with its result. Each mixed two things: when a
record leaves, and what waits for it.

**Chosen** (`a33cf31`). `flush_by(mark, lsn, deadline)` says the first, and `defer` the second. One flush carries all that has been appended, so the ledger keeps
only the earliest deadline. Pairing now returns a time, and pooling belongs to the executor, which knows when the queue ends.

| Who | Deadline |
|---|---|
| Anyone who is waiting | At once |
| A caller that will wait for a result anyway, while others submit | 0.6 ms |
| A caller that will ask for this very result | 1 ms, or when the result is sealed |
| A letter while more results are about to follow; any other record | 16 ms |

No other design was tried, and no timing was meant to change. Two did. A held save no longer forces a second flush after another has carried it. And with
`memory` durability a pooled letter now has its sync asked for by whichever flush takes it, where it used to wait for the background's.
