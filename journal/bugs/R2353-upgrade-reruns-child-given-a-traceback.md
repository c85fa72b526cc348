# R2353: an upgrade ran a finished child again, if that had been given a traceback

**Found by** the tester of the operator's tools.

**Cause.** An earlier release's traceback [cannot be made again](R1401-traceback-differs-in-a-replay.md), and only an actor's replay was excused for that. To a task, a child with other arguments was a new one.

**Fix.** A task's replay that has calls ahead, and no entry for a traceback, tells its node so too. A child that then matches nothing is taken for the oldest call that is not repeated yet, if that was to the same function. The driver is warned.
That is a guess, but only for histories of formats 35 and 36.

**Test.** `upgrades/upgrade_reruns_child_given_a_traceback.py`.

**Left.** The tester saw the same with `upwell.__version__`, and with the name of a child's `StopIteration` error. Those have no program, and no fix.
