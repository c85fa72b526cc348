# R932: a replay of coroutines that await refs stood still, and raised

**How it showed.** A task ran 30 coroutines that each slept, and then awaited a task and a call. After its node's death the replay stood still for a minute, early on, and raised `NondeterminismError`:
it had "asked for a future over a minute later than the first run".

**Found by** `test_calls_that_race_within_a_task_take_effect_once[from_coroutines]`, once, on Python 3.10 and an overloaded machine. That test is expected to fail with this one error, and with no other.

**Still open.** The cause is not known. A replay keeps to two orders, that of its futures (`_futures.py`) and that of its loop's wake-ups (`wakeups.py`). The first was waiting for a future that no coroutine had yet asked for.
It did not come again in 1,337 replays of like programs on Python 3.11, after the death of a worker, most of them with nodes and workers paused at random. No node died in those.
