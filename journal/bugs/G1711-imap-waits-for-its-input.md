# G1711: `imap` hangs on an input that follows its results

**Found by** the tester of the clients.

**How it shows.** The loop over the results adds to the queue that is the input, as a crawler does.

**Cause.** The caller's own thread reads a chunk for each process before it gives any result.

**Still open.** A fix was tried and undone. In a driver, a thread read any input that has no length. That ended the hang, but the tester of the fix showed that it broke programs which had worked: a SQLite cursor is bound to its thread, and a `tee` cannot be read by two. Nothing tells such an input from one that waits.

**Test.** `tests/bugs/libraries/imap_hangs_on_input_that_follows_results.py`. `imap_cannot_read_a_cursor_or_a_tee.py` guards against that fix.
