# G7719: version with a leading zero installs on one machine

**Found by** a tester. ERROR, with no fault. A `pip` package's wheel has a version that is not in normal form, such as 2024.01.05. The first machine installs it. Every other machine, and so every recovery there, fails to. The control has 2024.1.5.

**Fix.** This came from letting pip install, which compares `===` with a version's normal form. Any other is pinned by `==`, and the lock's digest guards the rest.

**Test.** `tests/bugs/packages/version_with_a_leading_zero_installs_on_one_machine.py`.
