# Layers in the Python package

## The problem

The package had 324 modules. Counting imports inside functions, 101 of them formed one circle, and 193 did with the imports for type annotations.
No part could be read, or moved, without the rest. Much of the knot hung by a few lines: the process's context imported the driver, `runtime_env`
imported the worker's logs, and `inputs/__init__.py` imported every shim.

## Moving first

The layers were drawn from the import graph, and each module went where it left the fewest imports upwards. That left 29, of which 14 were only for annotations.
The graph overruled the first plan in three places:

- The turns of threads and coroutines need the shims, so `concurrency` is a layer above `effects`, and no part of `replay`.
- Concurrent actors and the debugging mode run steps, so `steps` lies below both, apart from `run`.
- A submitted script runs in a worker, but stays outside `upwell._worker`. A call site ends at the first frame with that prefix, so the script's stored calls would have changed.

## Breaking the circles

| Means | Where |
|---|---|
| Move a function down | `value_of`, `current_address`, `replay/children.py`, `replay/notices.py`, `_core/ray_libraries.py` |
| Move one up | What a submitted script means by a path; the shim of `socket.bind` |
| Pass it in | Resting threads are given the function that saves a resting event loop |
| Register it from above | The four names in `_core/upcalls.py`; the methods of an open file that a memory map must watch |

No circle is left among the imports that run. Those under `TYPE_CHECKING` are not checked, and still form one, chiefly since `process.actor` has the worker's type.
A protocol for it would only repeat some thirty attributes. The cure is to stop reaching for that global.

## The check

`make lint` runs import-linter on `.importlinter`. Three things were not as expected:

- Its contract against circles compares siblings, so it misses one through an `__init__.py`. `tests/imports/circles.py` sorts the whole graph.
- It cannot see the extension, and takes `from upwell import _native` for an import of the whole API.
- In `.venv` it would have brought `rich`, which libraries under test use if they find it, and an older Pygments. So it has a folder of its own.

Seven planted imports, upwards or in a circle and each inside a function, were all refused.

## What it cost

Millions of instructions on Python 3.11, by `valgrind --tool=callgrind python -c "import MODULE, os; os._exit(0)"`:

| Module | Before | After |
|---|---|---|
| `upwell` | 288 | 295 |
| `upwell._worker.__main__` | 525 | 554 |

There are more packages, and each moved module that pickles name has a forwarder under its old name. The fork server pays the second figure once, and its workers do not.

## Traps

- The loader that gives a moved module its stored name replaced the one that serves the engine's files from memory. An old image would have imported a later release's file. It now wraps that loader.
- A forwarder went through `import_module` for every name. A small tuple's round trip by pickle took 7.7 µs, and takes 2.7 now that the forwarder holds the definitions.
- A worker tells its own frames by file names in strings, and by the depth of `__file__`. `tests/test_own_frames.py` checks those.
- An audit hook outlives its module's globals. The driver's raised `TypeError` as the interpreter ended, so a late finalizer could not open a file. That was seen on 3.14, but 3.11 does the same.

## Not done

The native hooks are still in `crates/python`. Their folders, `files`, `nondeterminism`, `claims` and `script`, import each other and the binding's recorder and session, and 19 of their files use PyO3.
A crate of their own needs a trait for those two first.
