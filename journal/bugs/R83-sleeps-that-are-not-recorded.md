# R83: an actor with threads died in its replay if it had polled inside `unrecorded`

**How it showed.** A threaded actor waited for a device inside `unrecorded`, by looking and sleeping. Its replay found the device ready, and the actor died, though no reply or call depended on how long it had waited.

**Cause.** Each sleep was a synchronisation point, and turns are found by the count of those. With fewer sleeps, later code took earlier turns.

**Fix.** In a call, a sleep inside `unrecorded` is no point. It is preempted, as a library's sleep is.

**Test.** `tests/bugs/reruns/threaded_actor_polls_unrecorded.py`.

**Cost.** Other calls wait a few milliseconds for each such sleep.

**Still open** in an actor's own thread (`tests/bugs/reruns/actors_thread_polls_unrecorded.py`). A snapshot needs each thread to be waiting at a point, so with this fix an actor whose thread loops inside `unrecorded` would have none.
A wait that is at rest but counts as no point has not been tried. Do the polling in a call or a task.
