# Streams and cancellation

Neither was measured against an alternative. These are the reasons.

**A stream is a linked list at its owner.** The reader holds one link, and each link holds its item and the next. So
`next` is a `get`, a generator in `wait` is its next link, a replayed reader needs nothing new, and what has been read is
collected by the usual counts. Making each item a `put` of the producer's was rejected: the link that is still open
would live in a shard that the job may leave, and nothing there would seal it if the job failed.

**A re-run is checked with one running digest.** Items that it repeats are dropped, and the last of them must match. The
alternative, carrying on regardless, keeps each ref's value but gives the reader a sequence that no run made.

**Backpressure is a read too.** The producer gets a receipt that the owner seals when the reader has taken the item. It
gives up its core meanwhile, like any blocked task.

**A cancellation is decided where the job is.** Sealing the results at the owner would be quicker, but the owner cannot
know whether a call has been applied, nor let a task catch the interrupt and return. The letter goes by the shard that
last sent the job on, so it cannot overtake it, and the owner sends it again with each move that it hears of. A call
that still lacks an argument is failed at once, but an empty one goes on in its place, because the later calls of a
caller that has moved wait for it.

**A busy worker is signalled.** Nothing reads a worker's socket while it computes. Polling would tax every task, and a
thread for the purpose every actor, so the runtime sends `SIGURG` with the message and the keeper thread reads.

**Losing a machine still uses no retry**, even with a limit of zero. Running at most once would need a save before each
start, and would break the promise that a saved submission survives any one machine.
