# F1514: a replay with other native keys took the logged commits for its own

**How it showed.** In WAL mode, tasks returned other keys than their tables had.

**Found by** the check of clients' requests.

**Cause.** A statement with other parameters turned to the cut in reserve only if the draw was still new. The savepoint that was tried ahead of it, in vain since no image holds a WAL, had used the draw up.

**Fix.** It turns there after any nondeterminism that has not been saved.

**Test.** `sqlite/wal_row_differs_from_the_result.py`.
