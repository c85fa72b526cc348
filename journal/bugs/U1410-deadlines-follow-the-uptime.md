# U1410: timeouts ended early, or a day late, on a machine with another uptime

**Found by** the tester of the core.

**How it showed.** After a restore, `Condition.wait_for` and `subprocess.run` timed out at once, and `Queue.get` did not time out. A restored child dropped entries that it should have kept for an hour.

**Cause.** Modules such as `threading` had imported `monotonic` before it was replaced, and so read the kernel's. A child's clock was kept only from going back.

**Fix.** Every such alias in the standard library is replaced too. A child's clock also goes on from where it was if it would leap by over a minute.

**Tests.** `clocks/timeout_ends_early_on_an_older_machine.py`, `clocks/timeout_lasts_a_day_on_a_younger_machine.py` and `clocks/childs_clock_leaps_on_an_older_machine.py`.

**Cost.** Such a child reads its clock by a system call, and does not count the outage.
