# U7127: reload begins the training again

**Found by** a tester of 0.3.0. TWICE, silent. No fault. A script's training loop raises at its fourth step, the bug is mended, and `upwell resume --reload` says "The job goes on". The whole loop begins again from step 0, so the learner gets [0, 1, 2, 3, 0, 1, 2, 3, 4, 5]. It should get each step once, or the reload should be refused. - coroutine: the loop is an `async def` of a module, under `asyncio.run`. jobs.md says that a script cannot go on from a coroutine. (If the script itself defines it, the reload is accepted too, and raises "cannot reuse already awaited coroutine".) - savepoint: the loop is in a function that calls `ray.savepoint()`, and reads by futures. One that calls `locals()` does the same. - many: the failed statement has called `remote_many`. Only that step is doubled. So it is after `add = learner.add.remote; add(step)`. With `--control` each is a plain loop with `remote` and `get`, and is right. The journal admits only that *helpers'* effects may be repeated.

**Cause.** A statement began again unless its error had come through a function that had called `get` or `wait`, and effects were known by name.

**Fix.** That of U7115, which also looks at what each function had done before the error left it. No statement begins again after an error in a coroutine.

**Test.** `tests/bugs/mending/reload_begins_the_training_again.py`.
