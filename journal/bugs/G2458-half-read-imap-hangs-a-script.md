# G2458: a submitted script with a half-read `imap` never ended

**Found by** the tester of the operator's tools.

**Cause.** The iterator's finalizer started a thread while Python was ending, and waited for it to begin.

**Fix.** It does nothing then.

**Test.** `libraries/job_with_a_half_read_imap_never_ends.py`.
