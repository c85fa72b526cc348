# B6102: a node that was admitted again still passed for an empty disk

**Fixed.** Nothing was lost.

**How it shows.** A node with no voter slot loses its disk, and is admitted again. Later it is made a voter, and is killed with the others before it hears of that. If one more voter has lost its disk, the cluster waits for `upwell resume`, though a majority of disks are good.

**Found by** `upwell-sim --gates`, at seeds 1945 and 3848. They were first taken for the wait that [two empty disks](../old-disks.md) rightly cause.

**Cause.** The node forgot that it had been emptied as it was admitted, but only in its memory. One with no voter slot writes its record only when the voters change.

**Fix.** It writes its record then too.

**Test.** `an_emptied_node_with_no_voter_slot_is_not_taken_for_an_empty_disk_once_it_is_admitted_again`, among the coordinator's.
