# State that a library keeps for itself

**Problem.** An audit found actors that came back different with no warning. pyplot's current figure had lost 38 of 84 lines,
PyTorch's matmul precision had reverted, a DataFrame had lost an attribute, and replays had restamped times that NumPy and SQLite read
in C. All of these libraries were on [the list of those that are trusted](trusting-pickles.md).

## Settings and figures

PyTorch's switches are found by pairing `_get_x` with `_set_x` in its extension, so a later version's are held too. Reading all of them
took 0.1 ms (measured once, on a busy machine). Only those that differ are set again, since its older and newer ways of choosing a
precision may not be mixed. The attention kernels break the naming rule, which the test found.

The plan was to refuse checkpoints to an actor that reaches pyplot. But a figure that the actor holds was already trusted to pickle, and
pyplot is only a table of figures. So the table is saved, and nobody is warned.

## Other libraries' globals

*Saving* them was considered and not built. Other modules, closures and bound methods refer to the same objects, and would be left with
the old ones. So a summary of each is compared with one taken when the actor began, and a change means a warning and a replay.

The difficulty is to tell state from a cache, and only the name says. Fifteen installed libraries were each used in an ordinary way. Eleven
showed no change. `attrs`, `filelock`, `fsspec` and `opt_einsum` did, in counters and tables that are filled on demand, and are now exempt
by name. So expect some needless warnings from libraries that we have not tried: `__upwell_stateless__` ends them. A comparison took
under 3 ms of CPU for thirteen, 25 ms for `pygments` and 97 ms for `pyparsing` (measured once each, on a busy machine).

## Attributes that a pickle drops

Saving all that a trusted class's hooks leave out would bring in caches and windows, which they drop for good reason. So only attributes
that the class's own methods never assign are added, and private ones only if the actor's code names them.

## Clocks in C

SQLite's `datetime` and its kin could be replaced by `create_function`. But then every date in every query would pass through Python.
SQLite asks its VFS for the time, once for each statement that wants it, and that is a public table of functions. One entry is replaced.
Its generator is shared with the names of temporary files, so `random()` is replaced as a function instead.

NumPy has no such hook, and `datetime64` must stay the same class. So the actor's code is searched for `"now"` beside a mention of that
type, and such an actor is checkpointed with every reply. That is coarse, and misses a `"now"` that arrives in a variable.

## Connections

A connection does not say how it was opened, or which functions it has been given. So in a worker `sqlite3.connect` makes a subclass that
notes them. One that is in a transaction is still refused: its image would hold the uncommitted rows, and a later rollback would keep them.
