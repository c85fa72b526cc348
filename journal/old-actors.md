# What a dead machine's actor has to replay

**The failure, and its defence.** Without checkpoints an actor comes back in time proportional to its age. Measured on a
busy machine, with `python -m benchmarks.endurance ages`; an earlier run, under a third of the load, is in brackets.

![Both curves](results/endurance/ages.svg)

| Calls | 10,000 | 100,000 | 1,000,000 | 10,000,000 |
|---|---|---|---|---|
| No checkpoints, s | 1.75 (1.58) | 3.02 (2.51) | 17.0 (10.9) | |
| Checkpoints, s | 1.92 (1.62) | 2.08 (1.89) | 1.92 (1.76) | 1.76 |

Three things are replayed, and each needs its own bound.

1. **The actor's calls since its checkpoint**: [a few seconds of them](pacing-checkpoints.md), or 20,000. That bound had a hole. The order to take a
   checkpoint waits behind the calls that the worker has been sent, and those were up to 256, however slow. Letting the
   order overtake would be exact, but the worker would have to look at its socket between any two calls. Instead the calls
   in flight are kept to 250 ms of work, by the last one's time. Slow calls that follow many quick ones still get through
   256 at once, but only once.
2. **The shard's log since its snapshot**: 4 MB, or twice the snapshot. See [large-tables](large-tables.md).
3. **The history of any task in that shard.** This has no bound. When one task had made all the calls, the actor took
   2.0, 2.3 and 5.8 s at 10,000, 100,000 and 1,000,000 calls (`history`), and 28 s at 3,000,000. See
   [long histories](long-histories.md) for what has been done since.

**An actor that cannot be pickled, and whose logged argument leads back to its own handle, is still not collected.** Making
a finished call's holds weak is unsound: the instance may have kept the handle, and may hand it out just as the last other
hold goes. The worker could report that it has not kept it, but that covers only a handle passed directly. One inside a
value is held by the value, which a replay needs and which others may hold too.

**A hundred busy actors on one node** showed two more holes, in the simulator (`upwell-scale old-actors --nodes 8 --cores 128
--old-actors 100 --calls 30000 --python-us 3 --request-us 3`). Each could have 20,000 calls in the one log. And the node timed
their checkpoints itself, so its own backlog counted as their cost, and they became rare. Now the actors of a shard share
100,000 calls, and the worker says what a checkpoint took. All were back in 3.8 s instead of 8.7, *simulated*.
