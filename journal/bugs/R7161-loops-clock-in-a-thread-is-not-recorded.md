# R7161: loops clock in a thread is not recorded

**Found by** a tester of 0.3.0. LOST actor; one death. An async actor's work in `asyncio.to_thread` times itself by `loop.time()`. The recovery ends in `ActorDiedError`: "its reply was different". Right: a replay gets the same clock, as it does on the loop's own thread.

**Cause.** concurrency/eventloop.py:124 records that clock only for the loop's thread. For any other it is neither recorded nor an escape.

**Fix.** Whichever logical thread asks a loop for the time makes the reading.

**Test.** `tests/bugs/concurrency/loops_clock_in_a_thread_is_not_recorded.py`.
