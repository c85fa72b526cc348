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

**Not held.** Module globals, class attributes, the generators of libraries other than PyTorch, and the sharing of memory between NumPy
views. Nothing detects this: after a recovery, changes to them made before the last checkpoint are silently gone. An
actor whose state lies there needs `__upwell_save__` and `__upwell_restore__`.
