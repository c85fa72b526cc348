# Brief tasks reach a worker in bundles

**The problem.** An embedded loop of empty tasks ran at 53,000 to 66,000 a second. Each task cost the node a write and
a read, and its worker a wake-up, and each order carried the function's pickle again.

**What we do.** A worker reports how long each task took. If a function is known to be brief, an idle worker is handed
up to 256 of its queued tasks, 150 to 400 µs of work, with the code once. They run in order on one grant of resources,
and their results share a write. The loop went from 53,000 to 126,000 a second with this alone (single runs, on 16 cores
of a shared and very busy machine). An actor with more calls queued shares writes too.

The worker does the timing, because a busy node's own measure would include its backlog: tasks would look long just when
bundling matters most. That is reasoning, and the other way was not tried.

**No task waits behind a long one.** The worker declines the rest of a bundle before any `get` or `wait`, and after
1 ms in any case. The client's own thread sees to that, without the interpreter's lock. Declined tasks return to the
head of their queue. The worker decides and the node follows, so there is no race to settle, as there would be if the
node took tasks back.

**Crashes.** A worker that dies in a bundle may have finished more than it has said, so the node cannot tell which task
was running. It charges none, marks them all as suspects, and runs suspects singly. So only a culprit ever fails, at a
price: it may run once more than `max_retries` says, and a few finished tasks may run again. Tasks with `max_retries=0`
are never bundled, and an actor with `max_restarts=0` writes each result at once. A counter in shared memory would name
the culprit exactly, but would not save the unwritten results.

The simulator's workers hold results back, decline and crash in the same way, and its `flurry` scene gives them bundles.
