# U7127: reload begins the training again

**Found by** a tester of 0.3.0. TWICE, silent. No fault. A script's training loop raises at its fourth step, the bug is mended, and `upwell resume --reload` says "The job goes on". The whole loop begins again from step 0, so the learner gets [0, 1, 2, 3, 0, 1, 2, 3, 4, 5]. It should get each step once, or the reload should be refused. - coroutine: the loop is an `async def` of a module, under `asyncio.run`. jobs.md says that a script cannot go on from a coroutine. (If the script itself defines it, the reload is accepted too, and raises "cannot reuse already awaited coroutine".) - savepoint: the loop is in a function that calls `ray.savepoint()`, and reads by futures. One that calls `locals()` does the same. - many: the failed statement has called `remote_many`. Only that step is doubled. So it is after `add = learner.add.remote; add(step)`. With `--control` each is a plain loop with `remote` and `get`, and is right. The journal admits only that *helpers'* effects may be repeated.

**Cause, from reading.** `_can_begin_again` (python/upwell/_commands/reentry/holding.py:101) lets a statement begin again unless the error has come through a generator, or a function that has called `get` or `wait`. It does not look for coroutines, and no `await`, future or submission counts. Submissions are known by the name `remote` alone (`_drivers_in`, reentry/rewriting.py).

**Fix.** None yet. The tester proposed: have `Mender` count the script's submissions. Refuse if the failed statement has made more than those whose values are kept.

**Test.** `tests/bugs/mending/reload_begins_the_training_again.py`.
