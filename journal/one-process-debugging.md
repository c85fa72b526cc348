# Running everything in one process

**Problem.** `breakpoint()` needs the terminal, which a worker does not have.

**Options.** Running each call inside `remote()`, on the caller's thread, is simplest, but hangs on any call that waits
for something submitted later: a queue, a signal, an endless method. Real workers as threads would need several sessions
in one process, and a ref finds its session through the process. Neither was built.

**Chosen.** A session in Python, below the same checks, pickling and generator code as on a cluster. A call gets a thread,
and its submitter waits until it ends or blocks. After half a second the submitter goes on, unless some thread is in a
debugger. An embedded node still runs, because refs are native objects and need a session. It also answers for nodes and
placement groups.

**Cost.** It is a second, small implementation of ordering, names and cancellation. It has broken once already, when
workers began to report errors to their nodes.

# Checking a replay

The first `check_replay` compared each attribute by its pickle, and failed a faithful MuJoCo actor, whose `MjData` holds
timers. It also could not have seen what a pickle drops. It now walks the live objects and compares their plain data,
which also gives the path to a difference.
