# F1503: an actor that came back to a disk found what it had since removed

**How it showed.** A trainer moved to a second machine and back. Its staging folder was there again, and `mkdir` raised.

**Found by** the tester of training programs.

**Cause.** A restore looked only at the paths in its checkpoint.

**Fix.** A checkpoint lists the folders in which the job has ever made anything. On another disk, what bears the job's mark there and is not in the checkpoint is set aside. The mark now has the file's name, so one that another has renamed is spared, and a log loses its mark once it is shared.

**Test.** `disks/trainer_meets_its_old_checkpoints.py`.

**Cost.** A listing of those folders at a restore.

**A wrong guess.** That all with the mark was stale. A review of this fix showed a second crash set aside what had been made on that very disk since the checkpoint (`sqlite/crash_after_move_drops_others_rows.py`). A mark now names the life from whose checkpoint its maker came.
