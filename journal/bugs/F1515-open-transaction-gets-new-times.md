# F1515: an open transaction was run again with the time of the recovery

**Found by** the tester of assumptions.

**Cause.** A statement on a file logged the seed of its `random()`, but not its readings of the clock.

**Fix.** It logs both.

**Test.** `sqlite/open_transaction_gets_new_times.py`.
