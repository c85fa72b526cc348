# M7: a `get` of more than the store holds is quadratic

**How it showed.** One `get` of more values than the object store holds takes minutes.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** When all is pinned, the store sorts every value for each allocation.

**Fix.** Only what could be evicted is sorted. If that was little, the next search is put off by a microsecond for each value that was looked at in vain, and reads settle for private memory meanwhile.

**Test.** `tests/bugs/memory/get_beyond_the_store_is_quadratic.py`. The node worked for 1.7 s, against 4.5 s for the same values in parts (*measured* once, on a busy machine).
