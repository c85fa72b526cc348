# G7139: rebuilt wheel kills a recovered actor

**Found by** a tester of 0.3.0. A lab keeps its simulator's wheel in a shared folder, and rebuilds it under the same version while an earlier run goes on. It takes one ordinary fault: the actor's machine dies, and the next one has yet to install the environment. Seen: the next machine installs the new wheel under the old lock's name, the replay differs, and the actor is dead for good. With no fault, tasks of one program likewise run two builds on two machines, with no warning. Right: 4, 5, 6. The control rebuilds nothing.

**Cause, from reading.** `_installer/locks.py:102-112` installs `NAME===VERSION`, and compares nothing with `lock.name`, the hash of the first installation's files. Only a `--find-links` inside the `working_dir` is carried (line 63). An index or a URL whose file is replaced has the same cause, and so has `pinned_hash_is_checked_on_one_machine`.

**Fix.** What came from a folder goes with the lock, up to 100 MB for each package. Anything else is compared with the lock's digest, and a recovery waits while that differs. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/rebuilt_wheel_kills_a_recovered_actor.py`.
