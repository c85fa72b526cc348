# R7503: a replay collected sooner than the first run

**Found by** the random programs, once they had a `WeakSet` of cycles: 2 of 480. The actor died of a reply that counted the set. On 0.3.0 the program below loses 6 actors of 8.

**Cause.** A collection that changes a weak container is an escape. But the first run had had none yet, and a replay allocates otherwise, and came to one sooner. To notice an event as it happens is too late for one that a replay can bring forward.

**Fix.** The collector does not run by itself while turns are replayed (`_worker/replay/collector.py`). That is exact, since any collection that the program could have noticed would have brought a snapshot.
To make an escape of each addition to a weak container would have slowed such an actor for good, and would not cover `__del__`.

**Left.** A replay whose memory grows by 512 MB collects again, since the first run may have freed large cycles. A plain actor, a task with turns and an actor that comes back from a pickle collect as before.

**The same kind, from reading.** A thread's own variables are freed after its last turn, and a thread of the engine's reads the input of an abandoned `imap`. Each is now an escape. The engine's threads also took numbers from those of `Thread-N`, which a probe showed, and no longer do. None of the three was seen to lose an actor.

**Test.** `tests/bugs/concurrency/replay_collects_sooner_than_the_first_run.py`.
