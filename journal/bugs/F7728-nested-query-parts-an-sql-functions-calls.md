# F7728: nested query parts an sql functions calls

**Found by** a tester. TWICE, in silence, from one killed worker. An SQL function looks a value up on its own connection, and notes it in the actor. The worker dies amid the transaction. The recovered actor has noted a value twice, and out of order. Right: one note for each row. The control kills nothing.

**Fix.** The fix of F7727, which came just after the commit that was tested: a function's own statements leave its outer statement's calls as they are.

**Test.** `tests/bugs/sqlite/nested_query_parts_an_sql_functions_calls.py`.
