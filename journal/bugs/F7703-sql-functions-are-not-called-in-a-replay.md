# F7703: sql functions are not called in a replay

**Found by** a tester. LOST state and WRONG rows, in silence. One ordinary fault: a node dies. Default settings. An actor gives SQLite a Python function (`create_function`) that changes the actor's state: here it hands out serial numbers, from a trigger or a statement. A replay takes the statements' outcomes from the log and never calls the function, so the actor's state lacks those changes, and the numbers are given out twice. Right: 1 to 8. The control kills nothing.

**Cause.** Logged statements are skipped (_worker/effects/sqlite/statements.py), and a callback into the user's code during one is neither replayed nor counted as an unrecorded operation, which would bring a snapshot.

**Fix.** A function, an aggregate, a collation or a hook that has been called counts as an unrecorded operation once its transaction has ended. So the process is saved with that outcome. A function with `deterministic=True` costs nothing.

**Cost.** One snapshot for each commit or reply that follows such a call.

**Options.** Logging the calls, and making them again in a replay, would need no snapshot. But a scan may make millions, and their own effects would then be repeated. To save the process inside the transaction would call them twice, since a restored connection runs its open transaction again.

**Left.** By reading, a death between a commit and the saving of its outcome still skips that transaction's callbacks.

**Test.** `tests/bugs/sqlite/sql_functions_are_not_called_in_a_replay.py`.
