# Comparing values by their pickles

**Problem.** A replayed step's submissions are compared with its history. Pickle's bytes depend on which objects are
shared and on the order of sets, so comparing bytes would fork histories that are the same. Of 5,000 random pairs of
equal values, built with and without sharing, 1,904 had different pickles.

**Options.** A pickler with no memo cannot handle cycles and still leaves sets. A canonical walk in Python would cost a
second traversal of every argument. Neither was built.

**Chosen.** Run the pickle in Rust with hashes in place of objects. All 5,000 pairs got equal digests, and no two
different values among them shared one. A three-item tuple takes 160 ns, including the call from Python.

**Two traps.** Using an unfinished object's hash so far for a reference to itself makes `a = [a, []]` equal
`b = [[], b]`. And `POP` cannot simply discard: cloudpickle restores a function's state with a call whose result is popped.

**Cycles.** At first a reference to an unfinished object was hashed by how far out it pointed. That depends on the order in which the
pickler walked, which for a graph whose nodes keep sets of neighbours is the order of their addresses. So a pickle with a cycle is now
run again to build its graph, and each strongly connected component is hashed by colour refinement. Two cycles of one size in which no
object can be told from another, by its own contents or its neighbours', may get one digest.

**What the pickle itself gets wrong.** A tensor's pickle holds its address, so a task that ran again sent 80 tensors where it had meant
50. Arrays tell of their strides and their records' padding, tables of their blocks and of which properties have been read, and a
function of which modules its process happens to have imported. The digest could have been taught these formats, but they change with
each library's version. Instead the pickler reduces such values itself. Where the form that travels must differ from the one that is
compared, as for an array in Fortran's order, the pickle carries the digest of the second, and the machine takes that in place of the first.
Only workers pay for this. A row of a large tensor no longer brings the whole with it.

**Limits.** The order of a plain dict no longer counts, as it does not for `==`. That of an array of over 16 MB does, to spare a
transposing copy, and a recovery keeps it.
