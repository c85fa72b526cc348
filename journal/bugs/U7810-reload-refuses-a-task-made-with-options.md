# U7810: reload refuses a task made with options

**Found by** a tester. An ERROR, with no fault. A module says `one = ray.remote(num_cpus=0)(rollout)`. A helper of `rollout` raises, and is mended. `resume --reload` refuses, saying that `rollout` has been used as the module was imported, and the job stays paused. Right: it goes on and prints 7. `--kept` and `--decorator` first keep the options as `task`. The control writes `@ray.remote(num_cpus=0)`.

**Cause.** A task was known only by a callee named `remote`, so any other way to make one counted as running it at the import. The first fix of U7121 caused it.

**Fix.** A call of `remote` with only options, or a name for one, makes a task as `remote` itself does.

**Test.** `tests/bugs/mending/reload_refuses_a_task_made_with_options.py`.
