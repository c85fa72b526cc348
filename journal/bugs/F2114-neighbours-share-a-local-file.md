# F2114: two actors that take turns at one local file lose updates when their machine dies

**Found by** the tester of the fix for F1533.

**Cause.** Each has begun the file afresh, so each takes it for its own and makes its own last version again. One mostly died too, which was [F2401](F2401-rewritten-file-begins-from-nothing.md) and is fixed.

**Tried.** Each opening logged its date, and a file that was made again had that and its lost disk in an attribute. Of two replays from one disk, the later version took the path.
That ended the split, but the count was right in only 4 runs of 10. In the others one actor went on from its own version before the other had been replayed. So it was not kept.

**No fix can be whole.** Let one actor write 1, and then the other 2, and let them be recovered on two machines. They then have no disk in common. And the first has the very log that it would have had if the second had never written, in which case it must go on from 1. Only a record in the cluster of each local path's last writer could tell, and that is a request to another shard for every opening.

**Where it can tell, it raises.** An actor that reads one of its own files, finds another's mark on it and then writes it anew, logs that (`replay/contested_files.py`). Once that disk is lost, a new opening of the file raises `ESTALE`, until the actor writes it afresh.
To raise for any file that another had overwritten would stop actors that each write the same settings to one name.

A second reading showed an actor that had once followed a task's turn, and then worked alone. It was right before, and now raises. That was kept: to forget the other after some turns of one's own would silently give an old version to actors whose turns are uneven.

**Still open** for an actor that had yet to see the other's turn, and for updates in place, which leave no mark.

**Tests.** `disks/neighbours_go_on_from_an_old_version.py`, and `disks/neighbours_that_share_a_file_die_when_moved.py` for the right count.
