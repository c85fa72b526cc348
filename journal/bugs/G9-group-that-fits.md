# G9: a placement group that fitted was never placed

**How it showed.** A STRICT_SPREAD group lost its GPU bundle, and its CPU bundle stayed on the only other GPU node. With no fault,
PACK never placed 3, 3, 2, 2, 2 and 2 CPUs on two nodes of 7.

**Found by** the audit of `d39d859`.

**Cause.** The planner judged only with the old layout kept, and the packing was greedy.

**Fix.** A group gives up the bundles that it has left if the others could never fit beside them and the whole could. It also does
so after 30 s without room, if the whole would then fit at once. Where the greedy packing fails, a search goes back on its
choices.

**Tests.** `tests/bugs/extras/group_keeps_bundle_in_its_own_way.py`, `group_that_fits_is_never_placed.py`, and a unit test in
`crates/scheduler/src/gang.rs`.

**Cost.** The actors in the bundles that are given up are recovered elsewhere.

**Still open.** Packing is NP-hard, so the search has a limit. A large, tight group of many unlike bundles may still wait though
it would fit.
`extras/tight_group_is_never_placed.py` shows it. No fix has been tried.
