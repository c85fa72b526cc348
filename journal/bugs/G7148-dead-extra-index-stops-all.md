# G7148: dead extra index stops all

**Found by** a tester of 0.3.0. The nodes' image names an extra index that they cannot reach, as a vendor's image does in a closed network. The main one has all. No fault. Seen: "Failed to fetch", for every package. Right: it installs, as pip does after a warning. The control has no extra index.

**Cause, from reading.** `_installer/tools.py:83` hands it to uv, which ends at an index that refuses connections. By reading, a recovery would wait for it too.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/dead_extra_index_stops_all.py`.
