# U7123: reload misses a jitted function

**Found by** a tester of 0.3.0. WRONG, with no fault. A job pauses, and its user also edits a loss that has `@jax.jit`. `resume --reload` names that file and says that the job goes on with its edits. Seen: the actor goes on with the old loss, and nothing says so. A worker that had not yet called it has the new one, so one job runs both. Right: the new loss, or a refusal that names the function. The control has no `jit`.

**Cause, from reading.** _worker/steps/edited_file.py:59 sets `__code__` in place, and JAX keeps its trace by the function's identity. The same holds for a plain helper that a jitted function calls. From reading, so it does for Numba and TorchScript.

**Fix.** None yet. The tester proposed: call `jax.clear_caches()` after the edits if JAX is loaded, and refuse an edit under a decorator that compiles.

**Test.** `tests/bugs/mending/reload_misses_a_jitted_function.py`.
