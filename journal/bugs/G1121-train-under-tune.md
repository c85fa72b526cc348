# G1121: Train could not report to Tune

**How it showed.** Every trial failed, for lack of a method `get`. Elastic scaling failed with a `TypeError`.

**Found by** the tester of the clients.

**Cause.** Train calls a queue's actor directly. Elastic scaling computes with a constant of Ray's core that we lacked.

**Fix.** The actor has `get` and `put`. The constant is there. A first guess, that elastic scaling needs Ray's head node, was wrong. One elastic run has ended rightly, with no fault, and took over a minute on a busy machine.

**Test.** `libraries/train_under_tune_cannot_report.py`, `libraries/elastic_train_run_cannot_start.py`.

**Cost.** None.
