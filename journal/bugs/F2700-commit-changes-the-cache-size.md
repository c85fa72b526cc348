# F2700: a commit to a WAL changed the file's suggested cache size

**Found by** a reading of [F1513](F1513-commit-in-doubt.md#a-toggle)'s fix.

**How it showed.** With no failure, a `default_cache_size` of 1000 read as 1001 after a commit. In a file that had none, `pragma cache_size` gave 500 or 501 in place of -2000.

**Cause.** Each commit flipped the lowest bit of that field, so that a recovery can tell whether it was made.

**First fix.** The field was set to 509 and cleared in turn, and hidden from a worker's pragmas. A driver still saw it.

**Fix.** Nothing is written there. [The WAL's frames](F1513-commit-in-doubt.md#frames-and-no-guess) tell instead.

**Tests.** `sqlite/commit_changes_the_cache_size.py` and `sqlite/driver_sees_a_commits_cache_size.py`.
