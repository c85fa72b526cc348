# R281: a default `repr` and `id` disagree in a replay

**How it showed.** An actor with a thread does `repr(x).replace(hex(id(x)), "")`, or looks up by `id` an address that it has parsed. After a death it goes on with a warning, and with another state.

**Found by** programs written to test the fix for [R8](R8-actor-dies-of-its-replay.md), which had caused it.

**Cause.** A replay's `repr` has the first run's address, and `id` gives the present one.

**Fix.** Such an actor has [cuts](../state-with-outputs.md), and is replayed only if [no cut can be had](R540-no-cut-can-be-had.md). The test is `tests/bugs/identity/repr_and_id_disagree_in_a_replay.py`. The older fix stays, since without it an actor that had hashed a `repr` was dead for good.
`id` cannot simply be recorded too: `ctypes` reads memory by it, and a new object may get an old one's number.
