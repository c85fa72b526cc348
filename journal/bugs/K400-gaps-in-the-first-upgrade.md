# K400: two gaps in the upgrade from the first release

**Found by** reading the code of [the upgrade](../upgrades.md).

**Late imports.** An image of format 35 is recognised by its library's installed path. If `pip` had replaced that under the running cluster, or the
image had been restored from a spare, the old process imports the new release's Python files.

**Python's version.** A folder of format 35 does not say which Python wrote it, and adopts the first that opens it.

**Fix.** Nothing in such an image's header tells it from one that holds its engine. But its process can tell, so the note that every restored image unpickles now asks it, and has it import from the kept release.
It waits for that, and says how to install it, if it is not there.

All stored code carries its driver's search path, which names `python311.zip` or the like. A folder that does not say is searched for that, once, and is refused by a Python that none of its code names.

**Tests.** Two in `tests/test_released.py`.
