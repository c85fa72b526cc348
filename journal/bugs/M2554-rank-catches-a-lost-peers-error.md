# M2554: a rank that caught a lost peer's error parted from its group

**Found by** the tester of the core. It came with the fix for M16.

**How it showed.** A step skipped its batch on `RuntimeError`. After a death, two ranks replied 10 and 12 for one sum. With `finally: destroy_process_group()`, both raised.

**Cause.** The engine looked at the error only once it had ended the step.

**Fix.** It looks where a collective's error first comes to Python. A member that goes on all the same shows that it is cut off, so it is not replayed later.

**Tests.** `rank_that_catches_errors_parts_from_its_peer.py` and `group_destroyed_in_finally_fails.py` in `tests/bugs`.

At first any error with such words cut a member off, though its group was whole. Review of this fix found that (`unrelated_error_cuts_a_rank_off.py`).
