# G7142: pre in a file is ignored

**Found by** a tester of 0.3.0. A requirements file has `--pre`, as one for a nightly build does. No fault. Seen: version 1.0. Right: 2.0rc1, as pip installs from the same file. The control gives `--pre` in `pip_install_options`.

**Cause, from reading.** `_installer/drafts.py:110` leaves the line in the file for uv, which does not act on it. `tools.py:66` drops all that uv has printed, unless it fails. The node's `PIP_PRE` and `PIP_CONSTRAINT`, which pip obeys, are silently ignored too (`tools.py:22`).

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/pre_in_a_file_is_ignored.py`.
