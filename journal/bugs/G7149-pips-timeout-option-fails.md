# G7149: pips timeout option fails

**Found by** a tester of 0.3.0. `pip_install_options` has `--timeout` and `--retries`, as is usual with a slow mirror. No fault. Seen: uv's "unexpected argument". So it is for `--default-timeout`, `--progress-bar off`, `--root-user-action`, `--use-pep517` and `--ignore-installed`. Right: it installs. The control has only `--no-cache-dir`.

**Cause, from reading.** `_installer/tools.py:19` knows five of pip's own options, none with a value, and gives all others to uv.

**Fix.** None yet. The tester proposed: turn those two into `UV_HTTP_TIMEOUT` and `UV_HTTP_RETRIES`, and drop the ones that change nothing.

**Test.** `tests/bugs/packages/pips_timeout_option_fails.py`.
