# C145: a call that was given up took its actor back to a handle whose actor had ended

**How it showed.** A supervisor's method replaced its helper, which had a CPU, and went on. It was then left out, for a crash with no retry left, or for a cancellation and a death. The supervisor came back with the old
handle, and each call to that raised `ActorDiedError`.

**Found by** programs written to test the core.

**Cause.** An actor that has a name or resources ends as soon as its last handle is dropped ([C12](C12-dropped-actor-keeps-its-core.md)), though the call that dropped it may yet be undone.

**Tried.** A worker's word that it had dropped a handle was ignored while a call of its actor was open. That cured this case. But `objects/checkpoint_keeps_dropped_actor.py` then hung, with no failure at all: its call waits for
a new helper, which waits for the old one's GPU. So it was taken out.

**What stayed open** (`objects/failed_call_had_dropped_its_helper.py`). To suspend the old helper until the call has ended would cure both, unless the new one wants its name. That takes holds of two strengths in every shard, and was not tried.
A call that keeps the old handle in a variable until it returns is safe.

**Fix.** To let go of an actor is an output: its hooks run, and its name and resources go to others. So a call that has dropped a handle which its actor had before is no longer undone, but [unwound](../unwinding.md) once it has dropped that again.
The program had expected the old helper back, with its count. It now waits for that helper's hook, and expects the new helper with what the call had done to it.
