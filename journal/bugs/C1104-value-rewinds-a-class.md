# C1104: reading a value undid the reader's changes to its class

**How it showed.** A driver set `Settings.epsilon`, read an earlier task's instance of that class, and had the old value again.

**Found by** the tester who used outside material.

**Cause.** cloudpickle sets all attributes of a class at each load. It also makes a blank class first, which `__init_subclass__` registers.

**Fix.** `_core/classes.py` looks for the class first, and leaves it alone if it is the reader's: defined there, part of its code, or already received in this step. A task's arguments still bring its caller's version, or warm workers would differ from new ones.

**Test.** `code/result_rewinds_drivers_class.py`. `tests/test_callers_code.py`.

**Cost.** An argument no longer updates a class that an actor's code uses. A class that a worker knows only from values still follows them.
