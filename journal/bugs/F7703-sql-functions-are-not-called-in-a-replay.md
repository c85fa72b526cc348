# F7703: sql functions are not called in a replay

**Found by** a tester. LOST state and WRONG rows, in silence. One ordinary fault: a node dies. Default settings. An actor gives SQLite a Python function (`create_function`) that changes the actor's state: here it hands out serial numbers, from a trigger or a statement. A replay takes the statements' outcomes from the log and never calls the function, so the actor's state lacks those changes, and the numbers are given out twice. Right: 1 to 8. The control kills nothing.

**Cause.** Logged statements are skipped (_worker/effects/sqlite/statements.py), and a callback into the user's code during one is neither replayed nor counted as an unrecorded operation, which would bring a snapshot.

**Fix.** A function's calls are logged with their statement, up to 1 MB. A replay makes them again as it skips that, and a statement that must be run again is given their first results.
Any callback also counts as an unrecorded operation, since its native code is not watched. So the next output has a snapshot. A function with `deterministic=True` costs nothing.

**A wrong guess.** The first fix was that snapshot alone, and the tester's program passed. With kills in the middle of calls, 27 of 40 still gave a number twice: a recovery finds the last commit made, and skips its statements.

**A changed test.** `lone_transaction_is_rolled_back.py` wanted an error from a recovered transaction whose function gave other results. That now commits its first ones, which a new case demands. The old case keeps its demand, with a function that is wrongly declared deterministic.

**Left.** By reading, a death within a moment of a commit skips the calls of a statement that commits by itself, and those of an aggregate, a collation or a hook.

**Test.** `tests/bugs/sqlite/sql_functions_are_not_called_in_a_replay.py`, and `kill_amid_a_call_skips_its_sql_functions.py` beside it.
