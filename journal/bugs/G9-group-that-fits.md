# G9: a placement group that fitted was never placed

**How it showed.** A STRICT_SPREAD group lost its GPU bundle, and its CPU bundle stayed on the only other GPU node. With no fault,
PACK never placed 3, 3, 2, 2, 2 and 2 CPUs on two nodes of 7.

**Found by** the audit of `d39d859`.

**Cause.** The planner judged only with the old layout kept, and the packing was greedy.

**Fix.** A group gives up the bundles that it has left if the others could never fit beside them and the whole could. It also does
so after 30 s without room, if the whole would then fit at once. Where the greedy packing fails, a search goes back on its
choices.

**Tests.** `tests/bugs/scheduling/group_keeps_bundle_in_its_own_way.py`, `group_that_fits_is_never_placed.py`, and a unit test in
`crates/scheduler/src/gang.rs`.

**Cost.** The actors in the bundles that are given up are recovered elsewhere.

**Tight groups.** That search gave up after a million looks, since the node's loop waited for it. So 32 unlike bundles that just fill eight nodes were said not to fit (`scheduling/tight_group_is_never_placed.py`).
It now goes on in slices until it has an answer either way (`scheduler/src/packing.rs`). After ten seconds the script is told that none has been found yet. Packing is NP-hard, so some groups will always take long.

It also fills one node at a time, where it placed one bundle at a time: a node that is left with too much unused is refused at once, and not thirty bundles later. A unit test compares it with trying every assignment, for 3,000 small groups.
