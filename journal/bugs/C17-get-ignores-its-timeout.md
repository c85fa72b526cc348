# C17: `get(timeout=)` ignored its timeout once the value counted as ready

**How it showed.** `get(timeout=2)` took 20 s while the nodes that had the values were frozen.

**Found by** the audit of `d39d859`.

**Cause.** The timeout covered the wait, but not the fetch that followed.

**Fix.** The wait of such a `get` ends only when the large values are on the reader's node. So a step records a timeout there as
it does any other. The fetch gets at least a second, so that `timeout=0` still gives what is ready elsewhere, and it goes on
afterwards.

**Tests.** `tests/bugs/client/get_ignores_timeout.py`, `get_ignores_timeout_while_cut_off.py`.

**Cost.** A timed `get` of large values always asks the node twice. Protocol: `Op::Wait` has `fetches`.

**What is left.** The last hop, from a driver's own node to the driver, has no deadline: a slow link would otherwise never deliver
to a loop that polls.
