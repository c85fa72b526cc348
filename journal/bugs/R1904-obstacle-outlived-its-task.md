# R1904: a task went without snapshots for what had hindered an earlier one

**Found by** going through the ways in which [the gate](../one-door.md) opens.

**How it showed.** A task whose cuts kept failing was followed by an ordinary one in the same worker. That one's changes had no cuts either, with a warning.

**Cause.** The worker went on resting from its cuts, and took the same obstacle for a lasting one at first sight.

**Fix.** All that is forgotten as a task ends.

**Test.** `test_what_was_in_one_tasks_way_does_not_count_against_the_next`.
