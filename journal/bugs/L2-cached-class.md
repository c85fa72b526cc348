# L2: a class that a module had cached made a re-run apply its calls twice

A module made a class on first use. The class's ID came from the task that first pickled it, which was another in the re-run's worker. So each call
that held an instance had another digest, and an actor had 83 rows for 60.

**Found by** the audit of `d39d859`.

**Fix.** That of [R2](R2-calls-applied-twice.md): such a call takes the place of the logged one from its site. The ID stays in the digest, since
the callee can tell two such classes apart. So the driver is warned, though the answer is right.

**Second fix.** [That guess is gone](../raising-on-divergence.md), and the program then raised. A cached result that is a class made at run time, or an instance of one, now counts as inherited, so its task takes output snapshots.

**Test.** `tests/bugs/run/cached_class_applies_calls_twice.py`. **Cost.** A snapshot for each call of such a task on a used worker.
