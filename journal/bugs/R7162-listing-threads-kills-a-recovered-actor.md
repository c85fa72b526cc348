# R7162: listing threads kills a recovered actor

**Found by** a tester of 0.3.0. LOST actor; one death. A threaded actor's health check returns `len(threading.enumerate())`. Its recovery ends in `ActorDiedError`: "its reply was different". Right: it goes on, as it does if the class says `threading.active_count()` (`--count`).

**Cause, from reading.** The list has the engine's own threads, which a replay starts at other moments. run/identities.py:26 gives output snapshots to a class that names `active_count`, but looks neither for `enumerate` nor into other classes or modules.

**Fix.** None yet. The tester proposed: note an escape whenever the user's code calls either function, as effects/identity/thread_ids.py does for `get_ident`.

**Test.** `tests/bugs/concurrency/listing_threads_kills_a_recovered_actor.py`.
