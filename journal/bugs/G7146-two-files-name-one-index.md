# G7146: two files name one index

**Found by** a tester of 0.3.0. `dev.txt` has `-r base.txt`, and both begin with the same `--index-url`, as files that pip-compile writes for a private index do. No fault. Seen: "Multiple `--index-url` values provided", about a file of Upwell's own. Right: it installs, as with pip. The control names the index once. These pass with pip and fail here too: `--no-binary a,b`, `--only-binary a,b`, a requirement's own `--config-settings`, and a `-f` whose spaces are escaped.

**Cause, from reading.** `_installer/requirements.py:105` joins all files' lines, and `drafts.py:110` gives them to uv as they are. uv's reader is stricter.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/two_files_name_one_index.py`.
