# U7123: reload misses a jitted function

**Found by** a tester of 0.3.0. WRONG, with no fault. A job pauses, and its user also edits a loss that has `@jax.jit`. `resume --reload` names that file and says that the job goes on with its edits. Seen: the actor goes on with the old loss, and nothing says so. A worker that had not yet called it has the new one, so one job runs both. Right: the new loss, or a refusal that names the function. The control has no `jit`.

**Cause.** The check listed the edits that it refused, and every process patched whatever else it was given.

**Fix.** `carrying_over.py` accepts only the kinds of edit that are exact, and refuses all else before any process has changed. See [mending](../mending.md#which-edits-are-carried-over). An edit is followed back through its callers to any wrapper that is not known to call its function each time.

**Test.** `tests/bugs/mending/reload_misses_a_jitted_function.py`.
