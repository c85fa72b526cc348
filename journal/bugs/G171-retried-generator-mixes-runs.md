# G171: a generator's retry gave some items twice, and others never

**How it showed.** One with `retry_exceptions` shuffled twenty items and raised half way. Its reader got the first of one order and the last of another, with a warning.

**Found by** programs written to test the Python API.

**Cause.** A re-run after a crash is told which items were saved, so that it can give the others. A retry after an exception stays in its worker, and was told nothing.

**Fix.** A generator that may be retried keeps a fingerprint of each item that it has yielded, and its retry goes by those.

**Test.** `tests/bugs/steps/retried_generator_mixes_two_runs.py`.

**Cost.** Eight bytes and one more digest for each item of such a generator. Not measured.
