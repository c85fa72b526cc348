# G6: what a `Pool`'s initialiser set was not seen by its functions

**How it showed.** With `global scale` in the script, `map` gave [0, 1, 2] for the standard library's [0, 10, 20].

**Found by** the audit of `d39d859`.

**Cause.** Each pickle had its own copy of the script's globals.

**Fix.** In a pool that has an initialiser, each process has one dict of globals for each such module. A later pickle adds the
names that it lacks, and replaces only the module's own functions. A class is filled in once: at first each chunk set its attributes back.
A function's next copy is given the attributes that were set on the last, as in `work.connection = ...`.

**Tests.** `tests/bugs/libraries/pool_initializer_is_not_seen.py` and `pool_initializer_marks_a_function.py`.

Pools without an initialiser are the subject of [G60](G60-pool-forgets-between-chunks.md).

**Cost.** Such a pool does not see what the driver assigns after it has first been sent, as in the standard library.
