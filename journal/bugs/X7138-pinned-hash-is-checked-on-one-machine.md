# X7138: pinned hash is checked on one machine

**Found by** a tester of 0.3.0. A requirements file pins a package by `--hash`, with `--require-hashes`. The index then serves another file under that name. It takes no fault, only a second machine that installs later. Seen: the second machine installs and runs the other file, with no warning. Right: the pinned code, or an error. The control replaces nothing. Removing this machine's environments and downloads stands for a second machine's empty disk.

**Cause, from reading.** `_installer/locks.py:62` and `:82` drop the hashes and `--require-hashes` from the lock, and `install` (line 102) pins only versions.

**Fix.** The lock keeps each `--hash`, and a digest of each package's files. Every machine checks both before it publishes the environment. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/pinned_hash_is_checked_on_one_machine.py`.
