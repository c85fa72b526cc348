# G20: after a failed call, a reused `joblib.Parallel` could raise `AttributeError`

**How it showed.** Now and then the next call found a batch with no `_result`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A batch of the failed call was still running. If it ended just as the next call began, joblib counted it towards that one, which then
read its last batch too soon.

**Fix.** The backend tells joblib of no batch once its call has ended, and holds joblib's lock from that check on.

**Test.** `test_a_batch_that_outlives_a_failed_call…` in `tests/test_pools.py`.

**A first attempt** (`85bc5dc`) stored each result early, to close a gap between a batch's status and its result. No test could be made to fail
without it, since joblib's reader takes the same lock as its writer. It is gone.
