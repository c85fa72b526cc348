# Pickling on the hot path

**Problem.** Every call pickles its arguments and its result. Arguments may be closures, so cloudpickle is needed, and
may hide refs, so something must notice them. But most are plain data, and cloudpickle is seven times slower on those.

**Options.** Try plain pickle and fall back: wrong, since it happily names a function of `__main__` that no worker has.
Scan the value first to see whether it is plain: a second walk, and a second path to keep right. Or find out where
cloudpickle's time goes. It is all in making the pickler, since built-in types never leave its C base class.

**Choice.** One cloudpickle subclass, kept in a pool and used again. It collects refs in `reducer_override`, which
built-in types never reach. Measured with `timeit`, on Python 3.11 and a shared machine:

| Pickling `(1,)` | µs |
|---|---|
| `pickle.dumps` | 0.31 |
| `cloudpickle.dumps` | 2.11 |
| `upwell._serialization.dumps` | 0.64 |

A list of one ref takes 3.4 µs, and a ten-element array 12 µs, which is about what it takes in plain pickle.
Signatures are bound once for each shape of call (the number of arguments, and the keywords), not once a call.

**A surprise.** cloudpickle 3.1.3 replaces every code object's file name with `<dynamic-code>`, so remote tracebacks had
neither files nor lines. A test caught it, and our pickler puts the name back.
