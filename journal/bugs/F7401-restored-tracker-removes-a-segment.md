# F7401: a restored resource tracker removed its successor's segment

**Found by** one failure of `disks/own_files_follow_their_actor.py` on a crowded machine. A segment of shared memory had lost its name after a second recovery.

**Cause.** A restore waits for the last worker's tracker to end, since that removes segments by name. But a restored worker knew its tracker by a former PID, so its checkpoints named none.

**Fix.** The PID is translated.

**Left.** A worker that dies after its restore and before any checkpoint has a tracker that none names.

**Test.** `tests/bugs/shared_memory/restored_tracker_removes_its_successors_segment.py`.
