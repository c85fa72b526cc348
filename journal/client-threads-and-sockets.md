# Who reads a session's socket

**Problem.** Many Python threads share one session, but the common case is one thread doing a submit and a get. A
reader thread would put a second wake-up into every reply, while all cores are busy.

**Chosen.** Whichever thread is waiting reads for all. A background thread, the keeper, does only what nobody is waiting
for: late releases, the tail of a burst, notices, reconnecting. It keeps off the socket while others use it. Idle worker
threads leave the socket to the ones with steps. With a driver and two workers idle, we counted one voluntary context
switch among them in a second, with the measuring thread's own sleep included.

**A wrong guess.** The plan was one `write` and one blocking `read` a round trip. But a thread blocked in `read` on a
Unix socket is also woken when the peer consumes what it wrote; `poll` filters that wake-up out. Measured with a C
program on a shared, loaded machine (5,000 round trips to a peer that works for 100 µs, two runs each):

| Waiting in | Sleeps a round trip | Caller's CPU a round trip |
|---|---|---|
| `read` | 1.98, 1.99 | 33 µs, 33 µs |
| `poll`, then `read` | 1.00, 1.00 | 23 µs, 26 µs |

So three system calls are cheaper than two, and all I/O can be non-blocking under one lock.

**Bursts.** The first eight submissions of a burst are written one by one, so a step that submits a few things and then
computes delays none of them. Later ones share writes, and the keeper sends the tail after 200 µs. These limits are
reasoned, not tuned.

**Large values** go into shared memory by `pwritev`. For 100 MB, in one run, it took 52 ms on fresh pages and 41 ms on
used ones; `memcpy` into a mapping took 98 ms and 15 ms. `memcpy` wins only where the same process has touched the same
pages before, and without it clients need no writable mapping at all.
