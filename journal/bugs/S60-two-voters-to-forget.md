# S60: with two voters gone, the commands that `upwell status` gave did not bring the cluster back

**How it showed.** After a power cut three machines of five were back. `upwell forget` for the fourth failed after 30 s, saying that fewer than half of the voters were there.
For the fifth it worked. But the shards with a copy on the fourth went on waiting for it.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The command waited for a view, and the voters could make none until they had been told of both. The second command then forgot only its own node.

**Fix.** A waiting voter's status says of whom it has been told. After 15 s the first command says who else is awaited, and succeeds. The last forgets them all.

**Test.** `membership/power_cut_two_of_five_forgotten.py`.

**Cost.** The status has one more field, which is a change of protocol.
