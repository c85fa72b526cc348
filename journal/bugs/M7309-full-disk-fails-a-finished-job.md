# M7309: full disk fails a finished job

**Found by** a tester. Something else leaves the cluster's disk with 50 MB for 20 s. A job that only waits, prints and exits with 0 meanwhile runs to its last line, and is then listed as `failed (1)` for good. Its end is dated at its last print before the disk filled. Right: it has ended with 0, at the time that it did. The control leaves the disk alone.

**Cause.** A step whose recorded inputs found no room for 10 s was failed, though that could free none.

**Fix.** Such inputs wait for room, with the warning that there was, if the node has next to nothing on that disk. The script then ends by itself, at the right time. Where the cluster's own data has filled the disk it still fails after 10 s, and its end is dated by its last note.

**Test.** `tests/bugs/storage/full_disk_fails_a_finished_job.py`.
