# O6: `submit --wait` dropped output, and exited with 0

Only the last 16 MB were kept, offsets went back after a savepoint, and the follower skipped as many bytes as it had shown,
whichever run they came from.

**Found by** the audit of `d39d859`.

All output is now saved as values of 4 MB, which the result names. Offsets are absolute. The follower keeps what it has shown,
skips a re-run's bytes only while they are the same, and goes through the saved output once more at the end. The descriptors are
pipes, so `> /dev/stdout` no longer empties what was printed.

Tests: the three `submit_wait_*.py` in `tests/bugs`, and `tests/test_jobs.py`.

Cost: a job's output takes room in the store until its result expires. A follower that misses more than 256 kB sees the rest only
when the job ends. Format: the result of a script has another shape.
