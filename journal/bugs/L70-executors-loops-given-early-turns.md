# L70: a threaded actor whose executor's jobs ran their own loops hung in its replay

**How it showed.** Its calls did `executor.map` of jobs that each did `asyncio.run`, with `to_thread`. Of 31 such actors, 29 were not back 7 s after one of two deaths, where a replay takes one.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replay that has to wait [gives a thread's loop its next turn early](R65-calls-hand-work-to-a-threads-loop.md). It did so for an executor's threads too, whose order is recorded, and which share a queue of jobs.
They were left waiting for jobs at places where they had not.

**Fix.** Only a thread of the actor's own is given a turn early (`Turns.make_way`).

After that 5 actors of 179 still died. A loop takes the lock that all executors share, with no turn. A replayed `submit` that met it handed over too soon, before it had put its job.
It now waits up to 0.1 s while such a loop is running (`Strand.wait`), and none of 148 died.

On a busy machine 3 of 40 still did: the loop starts a thread under that lock, which outlasted the wait. With 5 s for that one lock, 1 of 90 died.
A loop was not counted as running until after its first `to_thread`, so now any strand that runs with no turn counts. With that start slowed on purpose, 3 of 18 died without this and none of 18 with it.

**Test.** `tests/bugs/concurrency/executors_jobs_run_their_own_loops.py`.

**Cost.** That wait, in a replay.
