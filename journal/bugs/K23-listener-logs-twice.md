# K23: a replay wrote a `QueueListener`'s log again

**How it showed.** An actor logged through `logging.handlers.QueueListener`. After a death its file had every line since the last image twice.

**Found by** [the second trial of new actors](K11-actors-on-real-libraries.md#a-second-trial), written apart from the fixes.

**Cause.** The listener's thread was a library's, so it took no turns, and once the constructor had ended nothing recorded what it wrote.

**Fix.** It counts as a means of waiting, as a `Timer` does, so its thread is a strand of whoever starts it (`_worker/overlap/origins.py`).

**Test.** `tests/bugs/appends/listener_thread_logs_twice.py`.

**Cost.** Such an actor takes turns, as any with a thread of its own does. Not measured. The writes of [other libraries' threads](../../docs/replay.md#threads-and-coroutines) can still be made again.
