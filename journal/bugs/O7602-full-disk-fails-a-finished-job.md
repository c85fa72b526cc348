# O7602: a disk that is briefly full fails a job, and misdates its end

**Found by** a tester. Something else leaves a node's disk with less than its reserve for 25 s. A script that only polls for a file runs to its last line, and is listed as failed. Its end is dated at its last print.

**Cause.** A step whose inputs find no room is aborted after 10 s (`sessions/quota.rs`), and a script cannot catch that. An end that no process has reported is dated by the job's last note, since the core has no wall clock.

**Still open.** No fix has been tried. To have a script wait would turn the error into a hang where its own values fill the disk, and `upwell stop` needs room too.

**Test.** `tests/bugs/jobs/full_disk_fails_a_finished_job.py`.
