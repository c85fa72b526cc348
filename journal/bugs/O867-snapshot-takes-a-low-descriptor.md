# O867: a snapshot took a descriptor that a script had just closed

**Found by** `test_a_job_that_closes_all_descriptors_keeps_its_cluster`, on a busy machine.

**Cause.** A script may use the numbers below 40 as it likes, but it ran on while a thread wrote, tried and sent its image. That opens a dozen files.

**Fix.** A script waits until its snapshot is kept. To move each descriptor out of the way would leave a gap between the opening and the move. A table of its own for the writing thread would have finalizers close files in the wrong one.

**Test.** `test_a_snapshot_takes_none_of_a_jobs_low_descriptors`.

**Cost.** A script pauses for the whole of each snapshot, and not only for its capture. Not measured.
