# G2460: `Pool.imap` yields a call's error as a value

**Found by** the tester of the clients.

**Cause.** It follows Ray's pool, where Python's raises.

**Still open.** The same class stands in for both. A program that was written for Ray's, or for the last release, looks for errors among the results, as `tests/test_pools.py` does. To raise would end it, so that was not tried. The first such result of each iterator now prints a warning.

**Test.** `libraries/imap_yields_errors_as_values.py`.
