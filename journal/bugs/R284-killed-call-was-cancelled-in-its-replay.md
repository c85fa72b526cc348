# R284: a killed call that was cancelled in its replay harmed its actor

**How it showed.** It had awaited a task that all calls share. That was cancelled with it, so every later call failed. Another had blocked its loop for good, and did so again after its worker was killed.

**Found by** programs written to test a fix for [R114](R114-overlapping-call-uses-up-its-retries.md), which had caused it.

**Cause.** asyncio cancels what a task awaits. And the call's last turn was replayed, though it had never ended.

**Fix.** That fix was undone.

**Tests.** `tests/bugs/steps/killed_call_awaited_a_shared_task.py` and `killed_call_had_hung_its_loop.py`.

**Cost.** R114 is as open as it was. The formats changed.
