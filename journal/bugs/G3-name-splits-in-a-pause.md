# G3: `get_if_exists` made a second actor while the first one's maker was paused

**How it showed.** Two programs shared a counter by name. After the maker's machine had frozen for 16 s, they had one each, and
gave out the same IDs.

**Found by** the audit of `d39d859`.

**Cause.** A name could be taken from the actor of a driver that had been silent for ten seconds.

**Fix.** It cannot. `get_if_exists` finds the living actor, and a plain claim raises an error that names `upwell stop`.

**Tests.** `tests/bugs/objects/shared_name_splits_in_a_pause.py`. `tests/test_absent_drivers.py` used to require that the name was
taken.

**Cost.** After a driver has died with its machine, its names are in use until its lease ends or it is stopped. Format:
`Kind::LookupOrClaim` and the names in an `Absence` are gone.
