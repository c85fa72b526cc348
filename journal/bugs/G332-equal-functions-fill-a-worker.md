# G332: a worker kept 256 copies of what a function had captured

**How it showed.** With no fault, 300 tasks each defined a remote function around a table of 4 MB. The worker that ran those grew from 39 MB to 1,019 MB.

**Found by** programs written to test recent fixes to the Python API.

**Cause.** Since [G156](G156-equal-functions-share.md), each definition is loaded apart, and a worker keeps its last 256.

**Fix.** Of definitions that pickle alike, a worker keeps 2 MB of pickles, or the last two if that is more (`_worker/library.py`).
Functions whose captures differ are still bounded only by their number, as they always were.

**Test.** `tests/bugs/code/equal_functions_fill_a_worker.py`.

**Cost.** One more hash of each function that is loaded. If more than two large and equal definitions are used by turns, they are unpickled again and again: 90 calls by turns of three around a dictionary of 150,000 entries took 1.9 s, and not 0.2. The hash was not measured.

Those programs also showed that `max_calls` is now counted for each definition, and not for all equal ones together. That stays, since they are different functions.
