# R130: an actor whose time limit had been reached died in its replay

**How it showed.** A call limited a `get` by `signal.alarm`, with a handler that raised. In the replay the result was ready at once, no alarm rang, and the reply differed.

**Found by** programs written to test the Python API.

**Cause.** Nothing recorded a signal, and nothing can deliver one at the same instruction again.

**Fix.** A run of the user's handler is [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed), and so is a library's if it raises (`_worker/inputs/handlers.py`).
It shares the limits of other noise: a step that cannot be saved just then is replayed as before.

**Test.** `tests/bugs/steps/actor_whose_alarm_rang_dies.py`.

**Cost.** A savepoint ahead of the first output after each such signal, or a checkpoint with the reply. With a timer that ticks faster than an actor is called, that is every call. On a crowded machine, with 16 MB of state and a timer of 10 ms, a call took 95 ms and not 9 to 10.
A task with that timer made 200 calls in 16 to 21 s and not 1.8. [An empty handler](R312-empty-handler-cost-an-image.md) costs nothing.
