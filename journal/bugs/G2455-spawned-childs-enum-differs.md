# G2455: a spawned child's enum was unequal to its parent's in an actor

**Found by** the tester of the fix for [G1705](G1705-spawned-child-names-its-script.md).

**Cause.** A class's ID names its family of processes. A submitted script had none, and a child that began before its parent's `init` drew one of its own.

**Fix.** A script is given one as it is submitted. Scripts of earlier releases keep their IDs.

**Test.** `clients/spawned_childs_enum_differs_in_workers.py`.

**Still open** is the earlier child (`clients/earlier_childs_enum_differs_in_workers.py`). To take the family from the key that `multiprocessing` gives every child was tried and undone: separate trials of one launcher then shared one class (`clients/sibling_trials_share_one_class.py`).
