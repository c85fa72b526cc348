# F4400: a cut waited for the statement that waited for it

A recovered task found that its transaction's rows had changed, and asked for a save from within that statement. It then stood still for 20 s or more.

**Cause.** A cut lets a statement that may write run on for 20 s, unless somebody waits for the cut. That was judged by a flag, which the first try at a cut clears even if it fails.

**Fix.** A thread that waits for the gate to settle counts too (`Gate::is_awaited`).

**Test.** `sqlite/file_keeps_a_row_that_was_rolled_back.py` met it now and then. With its three ways repeated, and a limit of 12 s, each of four runs stalled, whether or not workers ran ahead. None of three did afterwards, in 72 rounds.
