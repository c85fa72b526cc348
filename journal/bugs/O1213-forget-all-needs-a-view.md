# O1213: `upwell forget --all` failed while the cluster waited for a voter

**How it showed.** After a power cut one voter stayed away, and the command said that no node had a view.

**Found by** the tester of the operator's tools.

**Cause.** Only a named node was passed on to voters that had no view.

**Fix.** `--all` covers the voters that are awaited.

**Test.** `membership/forget_all_fails_when_it_is_needed.py`.
