# A5: one bad call failed every open call of a threaded or async actor

**How it showed.** One call aborted its process, and all twenty behind it raised `CallCrashedError`, though most had never begun.

**Found by** the audit of `d39d859`.

**Cause.** Every open call in such an actor's log was charged for each crash.

**Fix.** The thread that ends the process names the call that it acts for ([A2](A2-kills-redraw-inputs.md)), and only that call is charged. A kill from
outside is charged to the calls that had begun ([A4](A4-one-kill-counts-twice.md)), and never to those that were queued.

A piece of work in a pool, as by `asyncio.to_thread`, acts for no call, so at first its crash was charged to all. It now names the call that submitted it.
A bare thread may serve many calls, so its crash still counts against all that are running.

Starting the calls one at a time after a crash was rejected, since they may wait for each other, and a timeout would be another guess.

**Tests.** `tests/bugs/steps/poison_call_fails_its_neighbours.py`, and `test_a_bad_call_fails_alone_though_others_are_running` in `tests/test_crashes.py`.

**Cost.** None beyond those two. The kernel does not say which call used up the memory, so such a kill counts against all that were running.
