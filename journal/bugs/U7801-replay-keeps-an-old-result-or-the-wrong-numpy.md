# U7801: `upwell replay` silently kept an old result, old `py_modules`, or the wrong NumPy

**Found by** reading what [O3302](O3302-replay-ignores-a-fix.md) and [the page on environments](../environments.md) had left.

**Cause.** The replay looked only for statements that read an edited variable, and not for a default, a cache, or a value that an edited function had given. It followed no copy but that of a `working_dir`. It loaded its own NumPy before it knew the work's packages.

**Fix.** It follows each edited name as a [reload](../mending.md#which-edits-are-carried-over) does, and names what keeps the old one. A copy of `py_modules` is matched with the folder of the driver's search path that has its packages. NumPy is loaded with the work's code.

**What is left.** A value that was derived from the old code, or taken by `from ... import`, is named but not computed again, since its statement may have made state.

**Tests.** `tests/test_replay_edits.py`, and `test_a_replay_has_the_numpy_of_its_packages` in `tests/test_packages.py`.
