# N2201: tasks wait for ever in a group whose shard is lost

**Found by** the tester of the operator's tools.

**How it showed.** After `declare-lost`, a script's next task in such a group waited for its bundle, in about half of all groups.

**Cause.** A shard asks once to be told of a group's end. A lost owner tells nobody, and the loss ended only those groups that had work or a bundle there at that moment.

**Fix.** If the owner is lost the shard asks again, and the question bounces as the group's end.

**Test.** `tests/bugs/scheduling/group_of_a_lost_shard_hangs_its_users.py`.
