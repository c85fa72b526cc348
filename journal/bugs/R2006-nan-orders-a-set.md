# R2006: a set's order rested on a NaN's address

**Found by** the tester of the fixes to recorded inputs.

**How it showed.** An actor numbered `set(column)`, which had a NaN, and died in its replay. Review found that `dict.fromkeys(a_set)` went unnoticed too.

**Cause.** The fix for [R1404](R1404-sets-follow-addresses.md) took every number's hash for repeatable. And `fromkeys` reads a set's table without an iterator.

**Fix.** A native number whose hash is its address counts as any such object does, and `fromkeys` as a walk.

**Tests.** `identity/set_with_a_nan_kills_its_actor.py`, and `tests/recovery/test_inheritance.py`.
