# Large values are copied beside the log

**Problem.** Checkpoints of 1 MB and weights of 10 MB must be on three machines before anything rests on them. Saves of
a few hundred bytes share those machines, and have 5 ms in all.

**Options**, weighed on paper.

- *In the log.* One mechanism, but every save behind 10 MB waits for it.
- *Append the record at once, and hold the saved mark back until the bytes are copied.* The same wait, by another name.
- *Copy first, on other connections and threads, and append afterwards.* Only the process that wrote the bytes waits, and
  an actor does not even wait for its own checkpoint.

**Chosen:** the last. A blob is an object of the shard where it was made, so holds collect it like any other, and a result
that goes to another shard is only a pointer.

Small blobs have since come to [travel with their records](attachments.md), where that saves a slow round trip.

**Where large begins.** The main job's 100 KB fragments are 2% of its tasks, so their copying was suspected of setting its
p99. With the limit raised from 32 to 128 KB (`c4f753f`, removed in the next commit), three alternating runs on a noisy
host gave a median utilisation of 49.0% against 49.4% undeclared, and 64.3% against 62.6% declared, with task p99s near
10 ms throughout. That is no difference, so the limit stays.

**Blobs are not named by content.** That would make recomputation trivial, but equal values need not have equal pickles.
A blob has an ID of its own, and a digest of what it means.

**Cutting lineage.** Copying whatever is still alive after a second was the first idea. It copies every link of a chain,
since lineage keeps them all alive. Instead each blob carries what rebuilding it would cost, its inputs included, and the
result that would exceed 250 ms is copied. A rebuild is an ordinary task, so a chain is recovered by messages, without
recursion. A result whose task submitted anything is always copied, because its history ends with the task.

The cost was first the node's own measure, from handing a task out to reading its result. A test that expected a trivial task to be
recomputed failed once on a crowded machine, and showed the flaw: that span includes every wait for a core, so the busier a node was, the
more it copied. The cost is now what the worker reports, less its time in the kernel's run queue. Sleeps and other waits still count.

**Spreading.** See [popular-things](popular-things.md).
