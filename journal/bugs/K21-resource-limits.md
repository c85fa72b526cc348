# K21: a restored actor had lost its resource limits

**How it showed.** An actor that had called `resource.setrlimit` came back with its machine's limits, and died of its replay.

**Found by** [the second trial of new actors](K11-actors-on-real-libraries.md#a-second-trial), written apart from the fixes.

**Cause.** The kernel has them, so no image did.

**Fix.** Those that the process has changed are set again (`_worker/snapshots/limits.py`). The others are the new machine's, as are its niceness and its cores.

**Test.** `tests/bugs/pickles/resource_limit_lost.py`.

**Cost.** None that was measured.
