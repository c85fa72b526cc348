# G175: `Pool.join()` hung or raised, as it read on in an `imap`'s input

**How it showed.** With no fault, `join` deadlocked with a thread that read a throttled `imap`, or raised `ValueError` for a file that had been closed. A pool kept the input of each `imap` that was left early.

**Found by** programs written to test the fix for G173.

**Cause.** [That fix](G173-join-drops-an-unread-imap.md) kept every unfinished map, and read the rest of it in `join`.

**Fix.** It is undone.

**Tests.** `join_waits_for_an_imaps_input.py`, `join_reads_on_in_a_closed_file.py` and `pool_keeps_an_imaps_input.py`, in `tests/bugs`.

**Cost.** G173 is open again.
