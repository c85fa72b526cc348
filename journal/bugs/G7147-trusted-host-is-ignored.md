# G7147: trusted host is ignored

**Found by** a tester of 0.3.0. A lab's index has a self-signed certificate, and the nodes' pip is set up for it by `PIP_TRUSTED_HOST`. No fault. Seen: "invalid peer certificate". So it is with `--trusted-host` in the requirements file. Right: it installs, as with pip. The control gives the same option in `pip_install_options`.

**Cause, from reading.** `_installer/tools.py:83` hands `trusted-host` on as a line of a requirements file, where uv does not act on it.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/trusted_host_is_ignored.py`.
