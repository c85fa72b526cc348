# C50: a replay freed an actor that its task could still reach

**How it showed.** A task had a child make an actor, and its worker was killed before it had read the result. Now and then its replay got `ActorDiedError`: "its last handle was dropped".

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Since [C12](C12-dropped-actor-keeps-its-core.md), a worker is told before a replay which values have actors inside, and names those to which it has no ref. The node ignores that until
the last call has been replayed. But the worker has that call's ref only when the node has answered, and in between it named the value.

**Fix.** A worker names nothing while it is making an object (`Lease::begin_making`).

**Test.** `tests/bugs/objects/replay_frees_an_actor_it_needs.py`.

**Cost.** Two atomic operations for each call or put. Not measured.
