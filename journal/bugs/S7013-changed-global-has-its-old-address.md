# S7013: changed global has its old address

**Found by** a tester of 0.3.0. ERROR, with one ordinary fault: a task fails after its node dies, since a global that earlier tasks had changed passed for unchanged. A module has `rate = np.exp(0.0)`. Each task decays it ten times, and sends it to an actor. The node dies during the fourth task, which raises `NondeterminismError`. Right: it returns the rate that it had sent, as it does when the rate is a Python float (the control).

**Cause.** checkpoint/pickle/fingerprints.py (`_mark_of`) knows a value that it does not open, such as a NumPy scalar, by its `id`, and keeps nothing alive. Two assignments in a row give the new value the first one's address. So the worker sees no inheritance, and takes no snapshot. By reading, a `Decimal`, a `datetime` and a `Path` are known in the same way.

**Fix.** A library's value that is hashed by its contents is marked by its hash as well as its address. An outline, which knows only addresses, is not trusted for what holds one.

**Test.** `tests/bugs/pickles/changed_global_has_its_old_address.py`.
