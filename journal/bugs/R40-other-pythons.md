# R40: what was right on Python 3.11 was wrong on others

**How it showed.** The tests of recovery, and of the standard library in a worker, were run on 3.10.13, 3.12.1 and 3.13.0.

| Where | What | Cause and fix |
|---|---|---|
| 3.10 | A replay read and wrote files afresh if it used `Path.open`, `read_text` and the like. Tasks failed, and actors died | `pathlib` had kept the real functions. It is given the recorder's |
| 3.10 | A pickled actor's column no longer followed its table | That Python has pandas 2, whose views share memory for good. Tables are parted only where pandas copies on write |
| 3.13 | `Path.iterdir()` of a missing folder raised only once it was iterated | It raises at once there |

**Tests.** On 3.10, eleven of `tests/recovery/test_inputs.py` and `test_trust.py`'s `Analyst`. On 3.13, `pathlib` in `tests/test_standard_library.py`. `make test PYTHON=...` in a fresh clone runs them.

From 3.12 these still differ in a worker, so that test fails there for `datetime` and `sqlite3`. `utcnow()` and some calls of SQLite give no `DeprecationWarning`, or give it for another line. A cursor with unread rows
raises `SystemError`, and not `ProgrammingError`, if it is used after its connection is closed. A connection cannot be initialised twice. And 3.12.1 cannot pickle a chain of 1,500 objects, so such an actor has images.
Python 3.14 was not tried.
