# F7733: a file is spliced if only its second attempt differs

**Found by** a review of [F7730](F7730-second-death-splices-a-tasks-output.md)'s fix. A task dies twice, and only its second attempt begins its file differently. The file ends as a splice of two attempts, in silence. 0.3.0 is right.

**Cause.** By reading, the third attempt agrees with the log's checksum, and so takes the second's bytes for another writer's version.

**Fix.** None yet. An entry that the second attempt was to log at its first live write did not help, and was taken out. Why is not known.

**Test.** `tests/bugs/files/second_attempt_alone_differs.py`.
