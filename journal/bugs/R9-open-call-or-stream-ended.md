# R9: an open call or a generator that differed was ended

A method logged its CPU time to another actor, and its own actor died for good at the next recovery. A generator over a set of objects ended after 30 items of 60, in an error.

**Cause.** Any difference in an actor's replay was fatal, though nobody had seen the state of a call that was still open. A stream was cut off rather than go on with another run's values.

**Fix.** An open call is treated as a task, by [R2](R2-calls-applied-twice.md), which also makes the set's order repeat. A generator's items are like calls to its reader
from one site: the re-run's are taken for those that were saved, and the driver is warned. `on_divergence="fail"` does as before, and so does declared code.

**Tests.** `tests/bugs/reruns/open_call_that_differs_kills_actor.py` and `stream_that_differs_is_cut_off.py`, `tests/test_generators.py`, and the simulator's half-read stream.

Still open: a stream whose values rest on something unrecorded may begin with one run's and end with another's. If it is their order that differs, some come twice
and others never, with a warning (`stream_mixes_two_orders.py`).
