# F691: a job took its own stale files for another's

**How it showed.** An actor went from one machine to another and back. Its folder then listed 51 files for 31. One with SQLite kept its stale database beside a displaced journal, and lost ten rows in silence.

**Found by** a program that froze each machine in turn.

**Cause.** Only rebuilt files had the job's mark, so those on its first disk had none. And what was set aside stayed in the job's folder, under a hidden name.

**Fix.** Each file that a job makes on a local disk is marked, but for a log, which others may share. Native code's are marked at the next checkpoint. What is set aside leaves the job's folders, and Python's listings show no hidden name.

**Test.** `tests/bugs/disks/actor_comes_back_to_its_old_disk.py`.
