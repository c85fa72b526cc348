# R4: seeds were ignored, and random numbers repeated

**How it showed.** With no fault, tasks that seeded NumPy and then waited drew each other's numbers. A snapshot replaced a task's PyTorch seed.
Of 10,000 IDs that 2,000 coroutines drew, about 4,100 differed. `from random import seed` did nothing, and nor did a seed inside `unrecorded()`.

**Found by** the audit of `d39d859`.

**Cause.** Each task, and each of its threads and coroutines, had a state of its own, which was swapped into the one global generator. The swap
was not atomic with the draw, a thread with no step swapped in another state, and old states were dropped. An imported `seed` was pickled
as a method of the generator, which was not watched.

**Fix.** [A process has one task](C5-one-task-to-a-process.md), so nothing is swapped between tasks: each is seeded afresh at its first draw. A state
that user code has set or read is never swapped at all, and every thread draws from it. Nor is PyTorch's. A global generator's method is
pickled by its name in the module.

**What failed.** One state for all the threads of an unseeded task. They then race for its numbers, and a re-run made 119 calls for 60
(`test_calls_that_race_within_a_task_take_effect_once`). So while a task has set no seed, each of its branches still has a state of its own. The swap
now holds the lock that NumPy's draws hold, and a branch whose state was dropped gets a new seed, so no number repeats.

**Tests.** In `tests/bugs`: `tasks_share_numpy_stream.py`, `tasks_share_torch_stream.py`, `snapshot_replaces_torch_seed.py`,
`coroutines_draw_same_numbers.py`, `imported_seed_is_ignored.py` and `seed_is_ignored_under_unrecorded.py`.

**Cost.** A re-run of a task in which more than 4,096 branches draw by turns may draw other numbers. Speed was not measured.

**Found since.** A state that was set through `np.random.get_bit_generator()` was overwritten at the first draw. That function now counts as reading the state
(`state_of_bit_generator_is_ignored.py`).

A seed was noticed only if it went through the module's functions. One that was given to the global object itself, `np.random.mtrand._rand` or `random._inst`, was lost to the task's
other threads (`seed_on_the_global_object_is_lost.py`). The objects' own methods now lead to those functions.
