# B6400: a child stored again just before its task raised

**Fixed.**

**How it showed.** A task whose child had stored to a map of over 256 MB raises in its recovery ([F6](F6-memory-maps.md)), so that nothing is stored twice. In two runs of three on a crowded machine the child had added twice all the same.

**Cause.** Restored children are parked until their files have been looked at. The refusal waits for its node's answer, that wait takes a cut, and any pause let a parked thread go on. The child then raced with the worker's end.

**Fix.** A pause parks such a thread again, and only `remap` releases it. A refusal whose session has ended no longer goes on to that.

**Test.** `tests/bugs/maps/child_stores_to_a_map_with_no_twin.py` must fail with a count of one. It did in eight runs of eight.
