# A3: four of five nodes were up with every record, and nothing was done

**How it showed.** Three of five nodes crashed together, and two came back. No call was answered until the third did.

**Found by** the audit of `d39d859`.

**Cause.** A voter that restarts has no seat, so Raft had two of five. No recovery began, since the dead node counted as an unchanged seat.
It would have needed that node too, and only the lowest ID could convene it.

**Fix.** A voter that has restarted, or has had no leader for the failure timeout, is *stranded*, and asks the others whether they are.
Any that hears so from a quorum may convene, and one that is outbid pauses for a random time. A voter that has a leader promises nothing,
so a working council is not disturbed. [S6](S6-machine-never-returns.md) has the quorum, and the costs.

**Tests.** `membership/four_of_five_up_and_stuck.py`, and `four_of_five_go_on_whichever_three_are_killed_together` in the coordinator.

**Not taken.** Letting a voter with its own disk keep its seat: after a reboot it cannot know that the disk is its latest. For that reason three machines
that lose power together all have to return, or be forgotten.
