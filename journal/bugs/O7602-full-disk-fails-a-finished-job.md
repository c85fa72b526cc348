# O7602: a disk that is briefly full fails a job, and misdates its end

**Found by** a tester. Something else leaves a node's disk with less than its reserve for 25 s. A script that only polls for a file runs to its last line, and is listed as failed. Its end is dated at its last print.

**Cause.** A step whose recorded inputs found no room for 10 s was failed, though that could free none.

**Fix.** Such inputs wait for room, with the warning that there was, if the node has next to nothing on that disk. The script then ends by itself, at the right time. Where the cluster's own data has filled the disk it still fails after 10 s, and its end is dated by its last note.

**Test.** `tests/bugs/jobs/full_disk_fails_a_finished_job.py`.
