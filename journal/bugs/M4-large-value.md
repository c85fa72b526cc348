# M4: one large value kills smaller machines

**How it showed.** A value that is larger than another machine's memory kills that node when it is asked to keep a copy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A copy takes room for the whole blob before it writes any, and the store falls back on private memory without limit.

**Fix.** Private memory is now part of the heap, so it counts against [its budget](../memory-budget.md), and such a blob arrives in the swap file. It is let go once it has been persisted.

**Test.** `tests/bugs/memory/large_value_kills_small_machines.py`.

**Cost.** A blob that is larger than the free memory is written twice.
