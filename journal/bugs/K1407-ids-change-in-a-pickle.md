# K1407: the `id`s that an actor with pickles had given out found nothing

**Found by** the tester of the listed bugs.

**How it showed.** The actor kept sessions by `id`, and gave out the keys. After its node's death none found its session, and nothing was said.

**Cause.** A pickle changed each such number to its object's new address. Callers kept the old ones.

**Fix.** An object whose `id` the user's code has asked for keeps that number through a pickle (`crates/recorder/src/inputs/lasting_ids.rs`). A newer object at that address is given another.
Libraries were still told addresses, which brought [K2002](K2002-deepcopy-ignores-its-memo.md).

**Test.** `identity/ids_given_out_find_nothing.py`.

**Cost.** One entry in the pickle for each such object. After a restore its `id` is not its address, so `ctypes` must not be given it.
