# O1710: an upgrade killed an actor that had made a `Queue`

**Found by** the tester of the operator's tools.

**Cause.** The queue's actor had gained two methods. A replay compares the list of methods, in an actor's creation and in each handle.

**Fix.** What our own actors gain is left out of that list, and a handle adds it by the name of the class. The other five had not changed.

**Test.** `tests/test_released.py` has a digest of each list as it was released.

**Cost.** A history from an unreleased build that had the longer list now differs instead.
