# G1121: Train could not report to Tune

**How it showed.** Every trial failed, for lack of a method `get`. Elastic scaling failed with a `TypeError`.

**Found by** the tester of the clients.

**Cause.** Train calls a queue's actor directly. Elastic scaling needs Ray's head node.

**Fix.** The actor has `get` and `put`. Elastic scaling is still not supported, and its error now says so.

**Test.** `clients/train_under_tune_cannot_report.py`.

**Cost.** None.
