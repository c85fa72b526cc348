# G13: `__ray_shutdown__` was skipped if the last handle went during a recovery

**How it showed.** An actor wrote out its buffer in that hook. Its node died, and its handle was dropped while it waited for room
or ran its calls again. The file was never written.

**Cause.** The actor was buried at once, and the hook was run only if a worker happened to be idle.

**Fix.** Such an actor is first marked as dismissed, in the log. That frees its name and turns new calls away. It is recovered
like any other, and buried when a worker has all of its state and is told to run the hooks.

**Tests.** `tests/bugs/extras/shutdown_hook_is_skipped.py`, `shutdown_hook_is_skipped_in_a_replay.py`.

**Cost.** One more record for each actor that has a hook. Format: `Actor::is_dismissed` and `Record::Farewell`.

Still open: a node that dies while the hook itself is running does not have it run again. An actor that is still recovering
when its driver's program is over is ended without it. `tests/bugs/extras/shutdown_hook_dies_with_its_node.py` shows the first. To fix
it, the burial would have to follow the hook, and the hook be a step with a history.
