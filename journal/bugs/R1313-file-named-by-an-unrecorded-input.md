# R1313: a file that is named by an unrecorded input is made twice

**Found by** `tests/interception/test_matrix.py`.

**How it showed.** A task wrote a file afresh, under a name that it read in `unrecorded(saves=True)`. After a death there was a second, with no warning.
The whole matrix showed more of the same: an actor's reply differed from the line that it had appended, and from the row that it had inserted.

**Cause.** What is read in `unrecorded` held back calls, items and replies. But a side effect waited for a cut only after a native draw, and for a task by a rule of its own, which left out changes that may be made twice.

**Fix.** The end of `unrecorded` counts as a draw, in an actor or with `saves=True`.

At first it did so in every task. Their cuts then covered changes, and left the reserve, so the next attempt no longer read afresh as promised. R87's program showed that.

**Tests.** `file_named_by_an_unrecorded_input_is_made_twice.py`, and the matrix.

**Cost.** A cut for the first side effect after each such block, unless it has `saves=False`. Not measured.
