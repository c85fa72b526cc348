# F2100: threads' `os.pwrite` wrote to the wrong places, and `os.pread` was not recorded

**How it showed.** With no fault, 387 of 400 blocks of a parallel download were at other offsets. And a replay drew one ticket six times.

**Found by** the tester of the record.

**Cause.** `pwrite` was a seek, a write and a seek, on a position that threads share. `pread` went to the file itself.

**Fix.** Both are logged as other reads and writes are, and touch neither the position nor the handle's counts. A seek from the end was two calls too, and is now one.

**Tests.** `concurrency/threads_pwrite_to_the_wrong_places.py` and `files/replay_preads_its_own_later_writes.py`.

**Cost.** What `pread` gives takes room in the log.
