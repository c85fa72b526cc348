# R74: an actor was ended because its own loop had read less of its alarm

**How it showed.** A plain actor with no checkpoint ran a loop that used `to_thread`. Now and then its replay was said to have received something else on a socket.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A thread wakes a loop by sending it a byte. Those were hashed with what the call had received, and how many are read before the loop stops is a matter of timing.

**Fix.** They are left out of the hash (`_worker/inputs/sockets.py`).

**Test.** `tests/bugs/concurrency/own_loop_waits_in_other_ways.py`.

**Cost.** None.
