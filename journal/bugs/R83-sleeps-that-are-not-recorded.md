# R83: an actor with threads died in its replay if it had polled inside `unrecorded`

**How it showed.** A threaded actor waited for a device inside `unrecorded`, by looking and sleeping. Its replay found the device ready, and the actor died, though no reply or call depended on how long it had waited.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Each sleep was a synchronisation point, and turns are found by the count of those. With fewer sleeps, later code took earlier turns.

**Fix.** In a call, a sleep inside `unrecorded` is no point. It is preempted, as a library's sleep is.

**Test.** `tests/bugs/concurrency/threaded_actor_polls_unrecorded.py`.

**Cost.** Other calls wait a few milliseconds for each such sleep.

## In an actor's own thread

A snapshot needs each thread to be waiting at a point, so there such a sleep has to stay one. But it is now numbered within its block, and shifts no later point (`Strand.reach_unrecorded`).
A replay that sleeps less takes the other turns as the block ends. One that sleeps more keeps its turn meanwhile.

A first version recorded nothing at the end of a block. A replay that slept longer in its last one then let calls in too soon, and the actor died.

**Test.** `tests/bugs/concurrency/actors_thread_polls_unrecorded.py`.

**Cost.** One more entry for each block that has slept.
