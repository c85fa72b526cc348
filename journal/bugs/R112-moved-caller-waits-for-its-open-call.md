# R112: a caller that had moved could not call an actor at which its last call was still open

**How it showed.** A task called `run` on an async or threaded actor, and later `stop`. Its node died in between. `stop` was never sent, and nothing was said.

**Found by** programs written to test the core's promises.

**Cause.** A job that moves leaves a barrier behind its last call to each actor, which keeps its calls in order. That was lifted only when the call had *ended*.
And the first call behind a barrier held up the later ones while it lacked an argument, though the actor was concurrent.

**Fix.** The old shard sends a *fence* after that call. The actor's shard answers once the call is in the actor's log, and that lifts the barrier (`store/src/tables/errands.rs`).
A call to a concurrent actor that lacks an argument waits alone, behind the same barrier.

**Test.** `tests/bugs/replay/moved_caller_cannot_stop_its_open_call.py`.

**Cost.** Two letters for each actor at which a job that moves has an unfinished call, and a look-up for each call. Not measured. The formats changed.
