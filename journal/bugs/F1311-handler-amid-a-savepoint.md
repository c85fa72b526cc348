# F1311: a native signal handler's change had no cut during a savepoint

**Found by** `tests/interception/test_output_gate.py`, whose `in_handler_of_engine` failed 6 times in 26 once its task came to take a savepoint.

**How it showed.** A handler made a file with a drawn name, and after a death made another.

**Cause.** It ran in a system call of the code that was taking the savepoint, and the recovery went on from there.

**Fix.** Libraries' handlers are postponed during a savepoint, as Python's were.
