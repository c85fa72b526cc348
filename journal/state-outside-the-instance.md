# State outside the instance

**Problem.** A checkpoint was a pickle of the instance. Ordinary actors were killed under an outside check, and came back
wrong with no warning: a dispatcher with a `set` handed out 30 of 200 jobs twice, a class attribute and a global were empty
again, a sentinel was another object, and a memory map no longer led to its file.

## Variables

**Options.**
- *Run the constructor again, and then load the instance.* That would redo `os.environ`, but not what later calls did, and it
  would repeat the constructor's side effects. Not built.
- *Pickle every variable of the user's modules.* One connection at the top of a module would then keep every actor in that
  module from being checkpointed, and a data set that is loaded at import would be copied every few seconds.
- *Save only what has changed since the import.* But an import need not give the same twice: `RUN = uuid4()`.

**Chosen.** Definitions are named by a path, as long as they are still bound where the import left them. Data is saved by
value, in one pickle with the instance, so that whatever was one object still is. That is all that sentinels need. Two kinds of
data are left out. One is large and has the digest that it had when it was loaded, which a restore checks. (Large is 1 MB in a script,
whose copy travels with the class. In a module it is 64 MB, since unseeded weights would fail that check.) The other is
out of reach of the actor's code, going by the names in its instructions, and is saved only if it is seen to have changed.

An actor now unpickles its code afresh, even in a worker that has run tasks of the same script, since those may have changed its
class attributes.

## Sets

The order of a set depends on the size of its table, on collisions with members that have left, and on where `pop` last stopped.
Adding the members again in order reproduces none of these. So the table's layout is saved, a byte for each slot, and written back
from Rust. A test makes 20,000 random changes to a set and to a copy that is laid out anew every 97, and they never part.

That cannot work for members that are hashed by address. Giving every object a repeatable hash would need a word in each object.
So a small actor with such a set is checkpointed with each reply, and never replayed.

The pickler asks no hook about a built-in type, except `persistent_id`, which it asks about everything. With a method of a Rust
class there, 100,000 small dicts took 42 ms instead of 18. With a bare C function in front that turns away numbers and short
strings they take about 30.

## What it costs

Measured with `timeit` around `HostedActor.save`, inside the actor, as the best of five, on four cores kept quiet on a busy machine.
The copy into shared memory is not counted. `python -m benchmarks.checkpoint_cost` gives the last column, and a script with the same
states gave the other.

| State | Before, µs | After, µs |
|---|---|---|
| One integer | 20 | 83 |
| A simulator of the main job, with 35 modules, classes and functions to look at | 24 | 231 |
| 100,000 small dicts | 17,900 | 31,000 |
| 100,000 small instances | 198,000 | 228,000 |

The simulator first took 385 µs, of which about two fifths went on hashing unreachable variables one at a time. Reading an actor's code
when it starts takes 0.6 ms of CPU for the first of these and 5 ms for the simulator.

## What the first version missed

Two dozen more actors were written to be awkward, and run beside undisturbed twins. These came back different, and each is now a
test: a dict keyed by `id()`, `self.__dict__ = self`, an element of a structured array, a view of an array of objects, an array that
is resized, `model.opt.gravity`, a function assigned to a library's module, and a bare file descriptor. Knowledge of such a patch was
then lost at the *second* restore, because the code that made it had been an argument.

Caches of `functools` were at first dropped on purpose, since the main job keeps a descriptor in one. But a cached draw or a cached
dict is state. They are saved unless their function asks about its process.

**Not held.** The globals of installed libraries. Treating every unknown one as the user's own was considered and not built: each
library with a client or a thread in a global would have cost its users their checkpoints.
