# G13: `__ray_shutdown__` was skipped if the last handle went during a recovery

**How it showed.** An actor wrote out its buffer in that hook. Its node died, and its handle was dropped while it waited for room
or ran its calls again. The file was never written.

**Found by** the audit of `d39d859`.

**Cause.** The actor was buried at once, and the hook was run only if a worker happened to be idle.

**Fix.** Such an actor is first marked as dismissed, in the log. That frees its name and turns new calls away. Its hooks are added to its
log as one last call. So it is recovered like any other actor, even in the middle of them, and what they have done is not done twice. It is buried once
that call has ended, or has run for 30 s.

At first it was buried as soon as a worker had its state, and the hooks ran afterwards. A node that died during them lost the rows.

**Tests.** `tests/bugs/steps/shutdown_hook_is_skipped.py`, `shutdown_hook_is_skipped_in_a_replay.py`, `shutdown_hook_dies_with_its_node.py`.

**Cost.** One more record and one more call for each actor that has a hook. Format: `Actor::is_dismissed` and `Record::Farewell`.

A private node ends with its driver, and waits for no hook. Wait for `__ray_terminate__` before the script ends.
