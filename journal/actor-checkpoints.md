# What an actor's checkpoint holds

**Problem.** A checkpoint pauses its actor, so it must be quick, and a wrong one is worse than none.

**Choices.**
- It holds the instance and the global generators of `random` and NumPy. Classes that came with the actor's code are
  named by their place in it, and the checkpoint holds a ref to that code. Pickling 1 MB of state took 99 µs so, and
  172 µs with even a two-method class pickled by value (`timeit`, before the copy into shared memory). About 70 µs of it
  is the two generators.
- Gymnasium's `EzPickle` keeps only constructor arguments. The plan was to copy MuJoCo's physics state out by hand, but
  `MjModel` and `MjData` turned out to pickle whole (0.5 and 0.7 MB, about 1.3 ms each, for HalfCheetah). So a MuJoCo
  environment is saved as its attributes, and a test steps a restored one beside its twin, bit for bit. Any other
  `EzPickle` counts as unpicklable.
- An unpicklable actor is replayed from its constructor, so the generators are seeded first. The seed mixes the actor's
  ID with a random token of the driver's, because an embedded cluster may give the same IDs on every run.
- NumPy arrays that overlap are saved as one stretch of bytes, with views on top. Which do is known only once the state has
  been pickled, so an actor that has any is pickled twice. Saving each view with its base would take one pass, but a row
  may be all that is kept of a huge array. Looking costs 6 µs for that 1 MB (74 to 80), and 3 µs more for each view of a
  base that has several (`timeit`, on a busy machine). Tables of pandas are copied: they share memory only until one is
  written to, and a restored one would not know that.

**An unpicklable actor's own handle.** Its log is never cut, so `actor.run.remote(actor)` kept it alive for ever. Never counting such a
handle would end an actor that has kept it, say for a thread. So the worker counts its refs to itself, and says when a checkpoint fails
that it has none; only then do the finished calls let go. A handle behind a ref is held by that value, perhaps in another shard, and
only a collector of cycles could tell that nothing else needs it.

**Since then.** A checkpoint has come to hold [state outside the instance](state-outside-the-instance.md), and to
[pass over most classes' own pickling](trusting-pickles.md), that of every `EzPickle` included.
