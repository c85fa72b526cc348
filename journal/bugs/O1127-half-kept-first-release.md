# O1127: half a copy of the first release passed for whole

**How it showed.** An old actor imported the missing modules from the new release, and raised `ImportError`.

**Found by** the tester of the operator's tools.

**Cause.** The sources were checked only if the library differed.

**Fix.** They are always checked.

**Test.** `upgrades/half_kept_first_release_is_trusted.py`.

**Cost.** None.
