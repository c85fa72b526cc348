# G7151: wheel in py modules lacks its needs

**Found by** a tester of 0.3.0. `py_modules` names a wheel that requires another package. Ray installs such a wheel by pip, with what it requires. No fault. No page lists the difference. Seen: `ModuleNotFoundError` for the other package. Right: it is installed. The control also names that under `pip`.

**Cause, from reading.** `_core/archives.py:41` and `_worker/startup/packages.py:169` only unzip it.

**Fix.** What such a wheel requires is added to the environment's requirements, but for Ray itself. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/wheel_in_py_modules_lacks_its_needs.py`.
