# O1801: `upwell forget --all` forgot a voter that was only slow to boot

**How it showed.** Two voters came back with old disks, and the third six seconds later with the only good one. The command had the two go on without it.

**Found by** review of the fix for [O1213](O1213-forget-all-needs-a-view.md).

**Cause.** `--all` took whichever voters were absent at that moment, which the operator had never seen or named.

**Fix.** It names them, and forgets them only once none has come back for 20 s.

**Test.** `membership/forget_all_forgets_a_booting_voter.py`.

**Cost.** Those 20 s. A voter that is named is still forgotten at once. Nothing can tell a slower machine from one that is gone, so beyond that the command is the operator's word.
