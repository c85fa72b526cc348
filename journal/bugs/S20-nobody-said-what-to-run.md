# S20: a cluster waited for a voter, and only its logs said so

**How it showed.** After a power cut four machines of five were back. `upwell status` printed an empty table. A running driver was told that it needed a
majority of the voters, which was there, and not which node to forget. A new one was referred to `upwell status`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** All three explained from a view, and the voters could make none.

**Fix.** A node's status says whom it waits for: voters, or the nodes that a founder on an old disk must hear from. `upwell status`, a running driver's
warning and the error of `init()` repeat that, with the command to run.

**Test.** `membership/power_cut_says_what_to_run.py`.

**Cost.** The status has one more field, which is a change of protocol.
