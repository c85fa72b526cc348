# F7727: replayed sql function reads other inputs

**Found by** a tester. WRONG result, in silence. One ordinary fault: a worker dies. A task's SQL function draws an ID, or asks the database for a count, and keeps what it gave. A replay calls it again with nothing recorded, and drops the result without comparing it with the logged one. So the task returns values that are not those in the table. The control kills nothing.

**Fix.** F7717's fix records what the function reads. A statement that it runs itself no longer ends the list of its outer statement's calls.

**Test.** `tests/bugs/sqlite/replayed_sql_function_reads_other_inputs.py`.
