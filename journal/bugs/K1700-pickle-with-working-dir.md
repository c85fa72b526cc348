# K1700: no actor with a `working_dir` could be pickled

**Found by** reading, during the fix for [G1612](G1612-working-dir-forgets-changes.md).

**How it showed.** An actor that asked for pickles, or had a GPU, got none if its program had a `working_dir` or `py_modules`.

**Cause.** Functions had been renamed. Two callers find such functions through the name of their module, where no checker follows them.

**Fix.** They use the new names.

**Test.** `tests/bugs/pickles/actor_with_working_dir_is_never_pickled.py`.
