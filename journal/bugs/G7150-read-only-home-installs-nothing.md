# G7150: read only home installs nothing

**Found by** a tester of 0.3.0. The nodes' home folder is read-only, as on some clusters' compute nodes and in hardened pods. No fault. Seen: "Failed to initialize cache". Right: it installs, as pip does without a cache. The control's home can be written.

**Cause, from reading.** `_installer/tools.py:66` leaves uv its default cache, in `~/.cache`.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. The empty environment is made with no cache. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/read_only_home_installs_nothing.py`.
