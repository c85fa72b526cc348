# F570: a replay wrote to another machine's own file

**How it showed.** Each machine kept a list at the same path. One died, and a task's replay added the dead machine's lines to a living one's list. That broke the main job's collector on 16 machines.
Removals, moves, copies and SQL were made again in the same way.

**Found by** the main job.

**Cause.** A logged change whose disk was lost was made again to whatever had its path.

**Fix.** It is made only to [the job's own file](../own-files.md), under a hidden name if the path is taken.

**Tests.** `disks/replay_writes_into_another_machines_file.py` and `disks/actor_moves_beside_its_twin.py`.

**Cost.** The lines that a job had added to another's log on the lost disk are on no machine.

**Commands and pools.** One that was run again wrote where it would. To leave it out where its file is taken would break a task that overwrites a stale scratch file and then reads it.
Now that [its calls are caught](../child-changes.md), the log has each path that it changed. Those are displaced before it runs again, and the worker makes its calls on them
(`replayed_command_writes_anothers_file.py`, `replayed_pool_writes_anothers_file.py`).
