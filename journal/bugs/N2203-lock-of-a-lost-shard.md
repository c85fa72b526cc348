# N2203: a file stays locked for an actor of a lost shard

**Found by** the tester of the operator's tools.

**How it showed.** A task waited to open an HDF5 file whose last holder could never return.

**Cause.** The waiter pings the holder. A ping is turned away until the sender's borrow of the actor has been answered, and a lost owner answers none.

**Fix.** Such a ping is sent, and bounces. The borrow itself stays open, since it keeps the lenders' holds in place.

**Test.** `tests/bugs/membership/lock_of_a_lost_shard_is_never_freed.py`.
