# F1511: the log said "done" of what a power cut could undo

**How it showed.** After a power cut an actor lacked its last SQLite row, or with a WAL all of them. Another's open file had gone.

**Found by** the testers of assumptions and of durability.

**Cause.** SQLite does not sync the removal of its journal. A file that was begun afresh was synced only as it was closed. Errors of `fsync`, and of making a lost file again, were swallowed.

**Fix.** A commit is synced before it is logged, and so is an opening that creates or empties a file. A sync that fails to write raises. A replay waits out a full or failing disk, with a warning (`replay/rebuilding.py`).

**Tests.** In `durability`: `power_cut_undoes_a_commit.py`, `power_cut_kills_actor_with_store_file.py` and `power_cut_at_each_change.py`. Also `disks/rebuild_meets_a_full_disk.py`. A failing `fsync` has none.

**Cost.** Two syncs for a commit, and one for such an opening. Not timed.
