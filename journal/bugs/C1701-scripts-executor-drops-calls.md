# C1701: a submitted script ended before its executor's late calls had run

**Found by** the tester of the clients.

**How it showed.** Calls from a thread that outlived the main code, or from an exit handler: 3 of 20 ran, and the job ended with 0.

**Cause.** A script runs its exit handlers itself, and lacked the last wait that a driver has.

**Fix.** It makes the same waits (`_driver/ending.py`).

**Test.** `tests/bugs/jobs/submitted_scripts_executor_drops_calls.py`.
