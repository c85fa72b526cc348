# F16: `executemany` drew its rows ahead of running them

**How it showed.** With no fault, in any task or actor. A generator that reused a buffer stored its last value in every row. One that raised lost the rows before,
and one that looked for duplicates found none. After an `IntegrityError` the rest of the iterator was gone. And a query that failed at a row gave none of those before it.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [F10](F10-sqlite-in-a-replay.md) took 10,000 rows from the iterator and ran them as one statement. An error in reading ahead was raised at once.

**Fix.** Each row is run before the next is drawn. In a transaction, the rows up to the iterator's next statement are logged as one entry with their number, and a replay draws as many.
Parameters that a replay holds back are copied deeply. A query's error takes the place of its row (`_worker/inputs/statements.py`).

**Tests.** `test_each_row_is_run_before_the_next_is_drawn`, `test_a_query_gives_the_rows_before_the_one_that_fails`.

**Cost.** A call into SQLite for each row of an iterator. Outside a transaction each such row commits by itself, and so costs a save. Lists cost what they did.
