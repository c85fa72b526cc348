# G1705: a spawned child's task could not call the script's functions

**Found by** the tester of the clients.

**Cause.** There the script's module is `__mp_main__`, and only `__main__` was pickled by value.

**Fix.** Both are, by our own pickler. At first the parent then took such a class for a new one, as the tester of the fix found. Its ID now names the script, the class and the family of processes, and a driver's own class has the same (`spawned_childs_value_has_another_class.py`).

**Test.** `tests/bugs/processes/spawned_childs_task_lacks_its_helper.py`.
