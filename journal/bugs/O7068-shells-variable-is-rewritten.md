# O7068: shells variable is rewritten

**Found by** a tester of 0.3.0. `upwell submit --env NAME` passes on a variable whose value has a `$`, as a password, a template or a pattern may. No fault. Seen: `${STEP}` is cut out, and `$HOME` is replaced. There is no way to escape either. The control's value has no `$`.

**Cause, from reading.** `_commands/projects.py:87` merges it into `env_vars`, which `_worker/startup/fork_server.py:48` expands on the node. That is Ray's rule for `env_vars`, but no page gives it. A quoted `NAME='$x'` in an entrypoint is expanded too.

**Fix.** None yet. The tester proposed: send these values as literal ones.

**Test.** `tests/bugs/jobs/shells_variable_is_rewritten.py`.
