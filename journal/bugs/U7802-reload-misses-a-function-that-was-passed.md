# U7802: reload misses a function that was passed

**Found by** a tester. WRONG, silent, no fault. A function is handed to an actor's constructor, as an argument of `remote` or as a default. The constructor jits it, or calls it to make its environment. It is edited, `resume --reload` says that the job goes on with the edits, and the old trace or result goes on. docs/jobs.md: it refuses an edit of code that `jax.jit` or a constructor has used. In the control the constructor names the function itself, and the edit is refused.

**Cause.** The search for uses stopped where a function became a parameter.

**Fix.** It goes on into the parameters of the job's own functions and constructors, remote or not, and into defaults.

**Test.** `tests/bugs/mending/reload_misses_a_function_that_was_passed.py`.
