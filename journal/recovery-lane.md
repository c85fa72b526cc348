# Recomputing lost values without a storm

Every figure is *measured*, on ten virtual machines of four cores, one run each. They ran the main job with 20 simulators
and `benchmarks.fleet` at 750 tasks a second a node, which kept them three quarters busy. One machine was cut off and
lost power. It held a chain 5,000 deep and 1,600 results of 50 ms each, of which a survivor then read half.

**Depth.** With lineage never cut, all 5,000 links were recomputed, in 22.4 s on machines that ran only the 750 tasks a
second. With the [budget of 250 ms](blobs-beside-the-log.md) it was 4 to 51 links and 0.04 to 0.96 s, over nine runs.

**Width.** Re-runs were ordinary tasks, all submitted as soon as they were wanted. Thousands of tasks a second, from the
second before detection:

| | | | | | | | | | | Hoard back |
|---|---|---|---|---|---|---|---|---|---|---|
| No lane | 6.8 | 6.7 | 3.7 | **0.1** | 2.3 | 6.0 | 12.7 | 11.7 | 9.0 | 5.8 s |
| Lane | 6.0 | 6.7 | 7.5 | 6.8 | 6.7 | 6.7 | 6.8 | 6.7 | 6.8 | 15.1 s |

![Both curves](results/ten-machines/new-work.svg)

From detection on, the main job beside it fell to 39% of its rate without the lane, and to 89% with it. The price is that the reader of the
lost values waits longer.

**Designs considered.**

- *A count of re-runs in flight* can deadlock: a re-run may `get` a lost value that is only named inside an argument, and
  the node cannot know that beforehand.
- *A low priority* does not preempt, so 50 ms re-runs would still hold every core in front of 0.5 ms tasks.
- *A ration of time*, chosen. Each blob already carries its cost. A shard admits re-runs at so many core-seconds a
  second, the latest demand first, so that inputs go before the next output. Nothing is held, so nothing can deadlock.

A fixed ration would slow the common case, in which the program is blocked on the lost values and the cluster is idle.
So a shard with a queue asks one global scheduler every 50 ms how much is free, and doubles or halves its lane.

**A wrong guess.** The first runs without a lane showed no storm at all, and took 22.8 s over the hoard. These tasks had a
soft affinity for the dead node, and such a task never overflowed, wherever it was. So all of them queued on the one
machine that had taken over the shard. That was a bug, and the storm appeared once it was fixed.

The lost results of one task now share a re-run; before, each had its own.
