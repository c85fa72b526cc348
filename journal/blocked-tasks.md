# A blocked task keeps a thread, not a coroutine

**The problem.** Recursion leaves hundreds of parents blocked in `get`. Past a few processes for each core they share
workers, and each then needs a stack of its own.

**The two designs.** With threads, a blocked thread that reads an order starts another, or wakes one that is idle. With
greenlets, a worker has one thread, and every wait in the client switches to a hub that resumes whichever task can go on. That
saves a futex and a hand-over of the interpreter's lock at each switch. Commit `44bd3ed` has both, chosen by
`UPWELL_GREENLETS=1`, and the next removes the greenlets.

Tasks a second, embedded, measured on a quiet machine with 32 cores, in alternating runs of 1 s:

| | Threads | Greenlets |
|---|---|---|
| A binary tree of 511 tasks | 33,500; 30,500; 32,600 | 32,600; 37,700; 32,800 |
| `python -m benchmarks.shapes fibonacci` | 29,500; 32,500; 31,400 | 29,900; 30,200; 35,700 |
| `python -m benchmarks.shapes comb` | 3,890; 3,840; 4,060 | 4,110; 4,010; 4,300 |

The guess was that greenlets would win clearly. They are 5% ahead on the comb, and level otherwise: a task's time goes to
waking the node and another process, and which stack it then runs on hardly matters. One pair of runs on four very busy cores
had the comb three times faster with greenlets, the tree 12% slower and Fibonacci 23% faster, so they may matter more where
cores are short.

**Chosen:** threads. Greenlets would add a compiled dependency, and would break user code that is right today: two tasks on
one thread share its thread-local state and its reentrant locks, and one that waits for a lock that another holds across a
`get` stops both for ever. A task that computes would also hold up every blocked one in its process until it ended.
