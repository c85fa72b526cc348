# C8: a generator with `num_returns=N` gave its last contents N times

**How it showed.** One that refilled an array gave [2, 2, 2] for [0, 1, 2]. Besides, a plain generator that raised
`StopAsyncIteration` ended its stream with no error.

**Found by** the audit of `d39d859`.

**Cause.** The payloads pointed into the array until the task finished. The worker used `StopAsyncIteration` for its own end of
items.

**Fix.** Each item is copied as it is yielded, and so is each of an iterator that a task returns. The end of the items is a value,
and no exception.

**Tests.** `tests/bugs/steps/generator_reuses_array.py`, and two tests at the end of `tests/test_generators.py`.

**Cost.** One more copy of each such item. Not measured.
