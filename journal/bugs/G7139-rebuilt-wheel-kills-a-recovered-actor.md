# G7139: rebuilt wheel kills a recovered actor

**Found by** a tester of 0.3.0. A lab keeps its simulator's wheel in a shared folder, and rebuilds it under the same version while an earlier run goes on. It takes one ordinary fault: the actor's machine dies, and the next one has yet to install the environment. Seen: the next machine installs the new wheel under the old lock's name, the replay differs, and the actor is dead for good. With no fault, tasks of one program likewise run two builds on two machines, with no warning. Right: 4, 5, 6. The control rebuilds nothing.

**Cause, from reading.** `_installer/locks.py:102-112` installs `NAME===VERSION`, and compares nothing with `lock.name`, the hash of the first installation's files. Only a `--find-links` inside the `working_dir` is carried (line 63). An index or a URL whose file is replaced has the same cause, and so has `pinned_hash_is_checked_on_one_machine`.

**Fix.** None yet. The tester proposed: keep each package's hash in the lock, and check it before `publish`. Carry what came from any folder. If the files cannot be had, let the recovery wait with a warning, as it does for a failed installation.

**Test.** `tests/bugs/packages/rebuilt_wheel_kills_a_recovered_actor.py`.
