# R40: what was right on Python 3.11 was wrong on others

**How it showed.** The tests of recovery, and of the standard library in a worker, were run on 3.10.13, 3.12.1 and 3.13.0.

| Where | What | Cause and fix |
|---|---|---|
| 3.10 | A replay read and wrote files afresh if it used `Path.open`, `read_text` and the like. Tasks failed, and actors died | `pathlib` had kept the real functions. It is given the recorder's |
| 3.10 | A pickled actor's column no longer followed its table | That Python has pandas 2, whose views share memory for good. Tables are parted only where pandas copies on write |
| 3.13 | `Path.iterdir()` of a missing folder raised only once it was iterated | It raises at once there |

**Found by** those runs of the tests. Who ran them is not recorded.

**Tests.** On 3.10, eleven of `tests/recovery/test_inputs.py` and `test_trust.py`'s `Analyst`. On 3.13, `pathlib` in `tests/test_standard_library.py`. `make test PYTHON=...` in a fresh clone runs them.

From 3.12 on, that test still failed for `datetime` and `sqlite3`, and `tests/recovery/test_state.py` on 3.12.1:

| What | Cause and fix |
|---|---|
| A cursor with unread rows raised `SystemError` once its connection was closed | SQLite called back into Python as it let go of `random()`, which swallowed the exception that was on its way. There is no such callback now |
| `utcnow()` and some calls of SQLite gave no `DeprecationWarning`, or gave it for our line | The real function is called from a frame that stands for the caller's (`sites.call_from`) |
| A connection could not be initialised twice | 3.13 empties its slots then. They are put back |
| A subinterpreter could not import `types` | It looks first in the folder of the process's script, where ours was. The launcher has a folder to itself |
| 3.12.1 could not pickle an actor with a chain of 1,500 objects | Its limit on native calls is fixed, and is now raised for a checkpoint |

A warning that SQLite's module gives for a statement to a file, such as that of a default adapter, still names our line.
Python 3.14 was not tried.

## conda-forge's 3.10 and 3.14

Later the tests of recovery were run on these, which `make test-pythons` now does. Its builds are made for an old C library.

| Where | What | Cause and fix |
|---|---|---|
| Both | No image was taken, and an actor that had read a file died in its replay | There is no `os.memfd_create`. The binding has its own, and the linter bans the other |
| 3.13, 3.14 | A pickled actor lost `lib.x = v` in silence, after an import in its method | Only `LOAD_FAST` was known, and these have a family of such instructions. An alias, `+=` and a closure were missed on every version |
| 3.14 | An actor with a `ThreadPoolExecutor` never had a pickle | A pool's threads have other arguments there |
| 3.14 | `itertools.count` could not be sent or checkpointed | Python no longer pickles it. We do |
| 3.10 | A categorical column could not be unpickled, wherever it was sent | That Python has pandas 2, which loads no state without its attributes. We had left out the empty ones |
| 3.10 | A closed conversation that was read by `makefile()` was sent again in a replay | A text file asks for its descriptor there, which we took for a use that cannot be followed |
| 3.10 | A pickled actor that had loaded PyTorch died in its restore | conda-forge's brings gmpy2 2.3.0, whose `mpc` says that it is of `builtins`. Its reducer in `copyreg` was taken for the user's, and saved. Such a class is now left out |
| 3.10 | [K357](K357-pickle-of-a-thread-crashes-python.md) | |
| Mixed | A driver of another minor version crashed the workers | Nodes have their version as a label, and in their folders. A driver, a new node and a folder are checked against it |

A folder of the first release has no such record, so it takes the version of the first Python that opens it.

We first took a failure of `test_an_interrupt_leaves_no_lock_held` on 3.14 for ours. Without Upwell, that Python leaves 51 of its 100 locks held, so the test is skipped there.
`test_each_call_of_a_polling_coroutine_takes_effect_once[True-pickle]` failed there once, under a load of 100, with a replay that went another way. It passed when run alone, and the cause is not known.
