# C2456: first use after `shutdown` raised if the `working_dir` had been removed

**Found by** a tester, as a lead, and reproduced during the fix.

**Cause.** First use, in the driver or in a child, repeats the last `init`, which read the folder again.

**Fix.** That `init`'s archives are kept, and stand in for a path that has gone.

**Test.** `environments/removed_working_dir_stops_later_use.py`.

**Cost.** A driver that names its cluster keeps them in memory.
