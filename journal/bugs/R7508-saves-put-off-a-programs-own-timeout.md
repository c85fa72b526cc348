# R7508: saves put off a programs own timeout

**Found by** a tester. WRONG, no fault, default settings. A call with a loop of its own has one coroutine that makes requests, and another in `wait_for(sleep(2), 1)`. Each save of over 10 ms puts off every timer but the sleeps, so the sleep wins and no TimeoutError is raised. Right: it times out. The control makes no requests.

**Cause.** The first fix of [R7505](R7505-save-uses-up-a-loops-timeout.md) moved every timer but the sleeps. No release has it.

**Fix.** That was undone.

**Test.** `tests/bugs/concurrency/saves_put_off_a_programs_own_timeout.py`.
