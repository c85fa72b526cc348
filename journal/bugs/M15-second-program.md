# M15: a second program waits for the first

**How it showed.** A program waits for most of the tasks that another has already queued.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Queues do not take turns between programs.

**Fix.** Each program has its own queues, and the one that holds least goes first. A global scheduler grants it room whatever others have queued: see [who runs next](../who-runs-next.md).

**Tests.** `tests/bugs/scheduling/second_program_waits_for_the_first.py`, and `crates/scheduler/src/local/tests/turns.rs`.
