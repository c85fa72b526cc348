# O7607: ended job stays parked for an unrelated wait

**Found by** a tester. No fault. An ended job with 40 saved calls is parked for a few seconds' work that wants its CPUs. Meanwhile one other program's actor waits for a card that a third program has, and neither uses a CPU. The ended job then stays parked, with every CPU idle, for as long as that unrelated wait lasts. Right: it goes on, as in the control, where nobody waits.

**Cause.** A job was parked only for what it held, but went on only once nothing at all waited.

**Fix.** It goes on unless something waits for a kind of resource that it would take, and would fit but for ended jobs. A queued claim of that kind still keeps it parked.

**Test.** `tests/bugs/jobs/ended_job_stays_parked_for_an_unrelated_wait.py`.
