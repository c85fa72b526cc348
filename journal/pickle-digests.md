# Comparing values by their pickles

**Problem.** A replayed step's submissions are compared with its history. Pickle's bytes depend on which objects are
shared and on the order of sets, so comparing bytes would fork histories that are the same. Of 5,000 random pairs of
equal values, built with and without sharing, 1,904 had different pickles.

**Options.** A pickler with no memo cannot handle cycles and still leaves sets. A canonical walk in Python would cost a
second traversal of every argument. Neither was built.

**Chosen.** Run the pickle in Rust with hashes in place of objects. All 5,000 pairs got equal digests, and no two
different values among them shared one. A three-item tuple takes 160 ns, including the call from Python.

**Two traps.** Using an unfinished object's hash so far for a reference to itself makes `a = [a, []]` equal
`b = [[], b]`. So a pickle with a cycle is run a second time, and such a reference is hashed by how far out it points.
And `POP` cannot simply discard: cloudpickle restores a function's state with a call whose result is popped.

**Limits.** The order of a dict counts. So does that of a set that is pickled through `__reduce__`, and so does which
copy of a cyclic structure is shared. Each of these can only make equal values differ.
