# M13: a leaking actor crashes for ever

**How it showed.** An actor that has leaked up to its memory limit, and has unlimited retries, is killed at the same call for
ever.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Each recovery brings the leak back.

**Fix.** After eight kills at one point of one call, the call fails, however many retries it has. Its error names memory and `recovery="restart"`. The actor keeps its state, since to start it afresh would be a wrong answer.

The killer need not be the kernel, and this program's is not. So a `SIGKILL` also counts if the worker had 256 MB or more, and within an eighth of what it had at the first. The error then says "probably".

**Test.** `tests/bugs/memory/leaking_actor_crashes_for_ever.py`.

**Cost.** Whoever kills a large actor eight times before one call can end fails that call. Each later call is killed eight times too, until one frees memory.
