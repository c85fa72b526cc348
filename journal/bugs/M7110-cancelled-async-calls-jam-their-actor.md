# M7110: cancelled async calls jam their actor

**Found by** a tester of 0.3.0. A broken promise, with no fault: an async actor jams when a few thousand of its calls are cancelled together. A task has made 3,000 calls to an async actor, which wait there. The task is cancelled. The actor's worker then has thousands of threads, keeps every core that it may use busy, and answers no new call for over half a minute. The worker's processor time, measured once each on four cores: 500 calls took 0.5 s, 1,000 took 3 s, 2,000 took 39 s, and 4,000 had ended two calls after 185 s. If the same calls are cancelled a hundred at a time (the control), all is over in seconds.

**Cause.** `python/src/task_context.rs:43` starts a thread for each cancellation. They all wait for the interpreter's lock, and each wakes every 5 ms to ask for it. The node also looks at every cancelled call in each turn (`interruptions.rs:217`).

**Fix.** One thread tells of all the cancellations that have come by the time that it has the interpreter's lock.

**Test.** `tests/bugs/concurrency/cancelled_async_calls_jam_their_actor.py`.
