# R4300: `checkpoint="every_output"` did not cover changes to files

**Found by** a second reading of that option, which no release has had.

**Cause.** The cut that goes with a change is kept in reserve, and the task is replayed first. A replay turns to that cut only if it knows of an unrecorded input. The option exists for inputs that nothing notices, so the replay drew other values, and the files kept the first ones.

**Fix.** Such a task counts as having read something unrecorded from its start.

**Test.** `files/every_output_misses_files.py`.

**That reading** killed such a task three times in each of 17 runs. Calls, tasks, `put`, SQLite, commands, threads and a generator's items were right before the fix too.

The first fix still made a new file ahead of its cut, and so did a task that took the name from `unrecorded` (`files/unrecorded_name_leaves_a_stray.py`). Such an opening is now logged first.
