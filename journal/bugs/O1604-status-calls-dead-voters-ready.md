# O1604: `upwell status` passed off an old view as the present

**Found by** the tester of partitions.

**How it showed.** With three voters of five dead, it called every node ready.

**Cause.** With `--address` it went by the last view alone, and without a majority no later view is made.

**Fix.** It asks the voters too. A node that was asked and did not answer is `silent`, and if that leaves no majority it says so.

**Test.** `tests/bugs/partitions/status_calls_dead_voters_ready.py`.

**Cost.** Up to five more connections, and two seconds more if an unlisted voter is frozen.
