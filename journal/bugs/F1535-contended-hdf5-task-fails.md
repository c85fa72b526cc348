# F1535: a task that contends for an HDF5 file may fail after several deaths

**How it showed.** `NondeterminismError`: it came to changes that it had made before, with no cut.

**Found by** the tester of the core.

**Cause.** The log names each file ahead of its first covered change. That entry was meant to be saved with the change's cut, but only a gate that has a current cut holds it. So a death during that cut left the entry, with no cut and no change.

**Fix.** Such a change first has a cut that closes the gate.

**Tests.** `files/death_ahead_of_the_first_covered_write.py`. The tester's `files/contended_hdf5_task_fails_after_deaths.py --long` failed in its eighth turn before, and was right for all 15 after. That alone would not show that there is no other cause.

**Cost.** One more cut for such work. Not timed.

## A count that was raised twice

That program later failed twice in another way, each time under load: its tasks returned 1, 3 and 4.

**Cause.** A task that finds a lock reserved asks whether its holder has ended for good, and took any failure of that question for yes. So a waiter whose own node died removed the reservation in its last moment. The next task then changed the file, and the holder's recovery did its work again.

**Fix.** A question that fails means no. `scheduling/orphan_voids_anothers_reservation.py` was wrong three times of three before, and right three times after.

**Wrong guess.** That the holder itself gave up its reservation as its node died. It ends at the failed save. 130 traced turns of the first program showed nothing, and the cause was found by reading.
