# O7068: shells variable is rewritten

**Found by** a tester of 0.3.0. `upwell submit --env NAME` passes on a variable whose value has a `$`, as a password, a template or a pattern may. No fault. Seen: `${STEP}` is cut out, and `$HOME` is replaced. There is no way to escape either. The control's value has no `$`.

**Cause.** These values joined `env_vars`, which a node expands, as Ray does.

**Fix.** They are escaped first (`_core/literal_values.py`), in a way that every release's node undoes. So the runtime context's `runtime_env` shows such a value escaped.

**Test.** `tests/bugs/jobs/shells_variable_is_rewritten.py`.
