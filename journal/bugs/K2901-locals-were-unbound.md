# K2901: a running function's variables were unbound

**Found by** a whole run of the tests, once, in G240's program.

**How it showed.** With no fault, a library's loop in an actor raised `UnboundLocalError` for a variable that it had just read.

**Cause,** inferred from where it struck, just after a built-in had returned. `locals_of` clears a frame's dict of variables. Before Python 3.13, that dict is written back over the variables when a profiling function returns. `moments.at_next` waits by such a function.

**Fix.** If any dict has been cleared since it last looked, that function fills its frame's again as it returns (`patching/frame_locals.py`).

**Test.** `tests/test_locals.py` raises the same error without the fix.

**Left.** The tracing functions of `races.py`, `unwinding.py` and `frames.py`, and a user's own, have no such guard. None has been seen to fail. The value of a refilled variable may live until its function ends.
