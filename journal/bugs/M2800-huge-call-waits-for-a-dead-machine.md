# M2800: work that fits no machine's memory waits while any machine is away

**Found by** the tester of the core, in the fix for [M2500](M2500-actors-kill-each-other.md).

**How it shows.** A call needs more memory than any machine has, and every machine has some large actor. While one machine is down or drained, the call is retried with a warning, and its actor's later calls wait.

**Cause.** A kill shows only that the work needs more than was free. It might fit the machine that is away, and then failing it would turn a death into a wrong answer.

**Still open.** The warning now names the machine and `upwell forget`, which ends the wait. A limit of time was weighed, and so was the share of memory that the neighbours have. Either would fail work that fits.

**Test.** `memory/dead_machine_wedges_an_actor_with_a_huge_call.py`.
