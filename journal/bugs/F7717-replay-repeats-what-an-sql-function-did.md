# F7717: replay repeats what an sql function did

**Found by** a tester. TWICE, in silence. One ordinary fault: a worker dies. A function that a task has given SQLite appends a line to a file. A replay calls it again, unrecorded, so each line is there twice. (One that tells an actor is right.) The control kills nothing.

**Fix.** This came from F7703's fix, which called the function again with nothing recorded. A function whose call is logged now runs with recording on, both times.

**Test.** `tests/bugs/sqlite/replay_repeats_what_an_sql_function_did.py`.
