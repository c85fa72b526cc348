# M7: a `get` of more than the store holds is quadratic

**How it showed.** One `get` of more values than the object store holds takes minutes.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** When all is pinned, the store sorts every value for each allocation.

**Still open.** `tests/bugs/limits/get_beyond_the_store_is_quadratic.py` shows it. No fix has been tried.
