# R7162: listing threads kills a recovered actor

**Found by** a tester of 0.3.0. LOST actor; one death. A threaded actor's health check returns `len(threading.enumerate())`. Its recovery ends in `ActorDiedError`: "its reply was different". Right: it goes on, as it does if the class says `threading.active_count()` (`--count`).

**Cause.** The list has the engine's own threads, which a replay starts at other moments. run/identities.py:26 gives output snapshots to a class that names `active_count`, but looks neither for `enumerate` nor into other classes or modules.

**Fix.** No rule names `enumerate`. It takes the lock that every thread takes as it begins and ends, outside the turns, and to share a lock with such a thread is now an escape. See [the decision](../escapes-by-default.md).

**Test.** `tests/bugs/concurrency/listing_threads_kills_a_recovered_actor.py`.
