# G7149: pips timeout option fails

**Found by** a tester of 0.3.0. `pip_install_options` has `--timeout` and `--retries`, as is usual with a slow mirror. No fault. Seen: uv's "unexpected argument". So it is for `--default-timeout`, `--progress-bar off`, `--root-user-action`, `--use-pep517` and `--ignore-installed`. Right: it installs. The control has only `--no-cache-dir`.

**Cause, from reading.** `_installer/tools.py:19` knows five of pip's own options, none with a value, and gives all others to uv.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/pips_timeout_option_fails.py`.
