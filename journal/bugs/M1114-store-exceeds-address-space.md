# M1114: under `ulimit -v` no node started

**How it showed.** `init` said that no node answers.

**Found by** programs written from public reports about Ray and Dask.

**Cause.** The store was sized by the machine's memory, and could not be mapped.

**Fix.** By default it takes at most 15% of the address space.

**Test.** `memory/address_space_limit_stops_init.py`.

**Cost.** None.
