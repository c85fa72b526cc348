# F7726: sql function keeps all its arguments

**Found by** a tester. A cost, with no fault. A query streams 300 MB of blobs through a function, and gives one number. Each call's arguments are now kept and logged, up to 10,000 of any size, so the worker grows by three times the table. A table of images or episodes runs it out of memory. The control uses SQLite's own `length`.

**Fix.** This came from F7703's fix, which limited the number of calls. It now limits their bytes.

**Test.** `tests/bugs/sqlite/sql_function_keeps_all_its_arguments.py`.
