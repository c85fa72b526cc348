# A1: crashes that were far apart added up, and killed an idle actor or a long call

**How it showed.** An idle actor whose worker was killed every few seconds died for good at the fourth kill, with all of its state. A task or
a method that made a hundred calls between kills failed at the fourth.

**Found by** the audit of `d39d859`.

**Cause.** `tables/crashes.rs` added to one count for the job at every death, and only a finished step cleared it.

**Fix.** The node says what the worker was doing: at rest, recovering, or running certain steps. Each open step has its own count, which begins
again at a savepoint, or when an attempt has made more outputs than any before it. An actor at rest pays only its own `max_restarts`. One that
is killed while it recovers is tried again without end, up to two seconds apart. Only a recovery that ends its own process four times in a row
ends the actor.

Counting any new event in the history as progress was rejected: a task that makes one different call in each attempt and then crashes would
never fail.

**Tests.** `tests/bugs/steps/idle_actor_dies_of_spaced_crashes.py`, `long_method_fails_at_fourth_crash.py` and `long_task_fails_at_fourth_crash.py`,
and `tests/test_crashes.py`.

**Cost.** `Record::Crash` and a job's annex have a new format. An actor too large for its machine's memory now waits, and says each time that it was killed,
where it used to die.
