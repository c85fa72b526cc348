# G7145: editable package loses its models

**Found by** a tester of 0.3.0. A requirements file has `-e ./robots`, a package with MuJoCo models beside its code. As it has only ever been installed so, its build does not list them. No fault. Seen: `FileNotFoundError` for the model. Right: it is read, as after `pip install -r`. The control's build lists the model.

**Cause, from reading.** `_installer/requirements.py:109` drops the `-e`, so the package is built as a wheel, which has only what its build lists.

**Fix.** It is still built as a wheel, since an editable build may need its build folder. Then every file that lies in its packages' folders is added. Files elsewhere in the project are not. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/editable_package_loses_its_models.py`.
