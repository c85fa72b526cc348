# R116: an actor died in its replay because a finalizer's call fell in another method

**How it showed.** Its methods made objects that were in cycles, and whose `__del__` made a call. The replay "left out" those calls, and the actor was ended.

**Found by** programs written to test the core's promises.

**Cause.** When the collector runs depends on every allocation, the engine's too, and is not recorded.

**Fix.** Once a call or a kill has been made during a collection, that reply and every later one goes with a checkpoint, as for [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed). That [is slow](R278-finalizer-slowed-every-call.md).

**Test.** `tests/bugs/concurrency/finalizer_calls_in_another_method.py`.

**Cost.** A checkpoint with each later reply, of about 80 ms. Every collection calls a native function twice, which was not measured.

**What stayed open.** A replay may collect before the first run ever had: `tests/bugs/concurrency/finalizer_calls_first_in_a_replay.py`. Nor does every reply of an actor with threads or coroutines get a checkpoint.
To record the collections has not been tried. Close such objects explicitly.

**Second fix.** While a plain actor repeats answered calls, what a finalizer submits during a collection is held, and is made as the next new call begins (`_worker/finalizers.py`). A finalizer that waits for it is given `None`.
The first run records the call in which a finalizer first made one, and nothing is held from there on. To keep such objects from the collector was rejected, since those that free memory or files would pile up.
To submit at once, outside the history, would repeat the call after a second death.

**What stayed open.** An actor with threads or coroutines: `finalizer_calls_first_beside_a_thread.py`.

**Third fix.** Where an actor takes turns, a finalizer's call enters no history. Its digest is noted among the turns, and a replay leaves out one call for each note, whenever its collector comes to them (`_worker/overlap/finalizing.py`).
The note is what keeps a second death from repeating it. `finalizer_calls_elsewhere_beside_a_thread.py` collects at other places in each of two replays.

On Python 3.14 the first program still failed, four times of four: a plain actor's collector ran just as it came back from a reply's savepoint, still inside the answered call. The collector of such an actor now waits from that savepoint until its next call.
