# G2008: a generator's retry after an exception mixes two attempts' items

**Found by** the tester of the core, as a lead.

**How it showed.** The reader kept the first attempt's items, and was given the rest from a retry that had drawn other random numbers. There was a warning.

**Cause.** Such a retry is the same step going on, so all its inputs are new. [G171](G171-retried-generator-mixes-runs.md) mends only their order.

**Fix.** If the generator had drawn anything before its last item, the retry's new items are held back until it has repeated all the earlier ones, in any order. If it ends first, repeats a value, holds 256 MB or finds none for 30 s, the stream ends with an error. So the reader has a part of one run, or all of one.

| Not taken | Why |
|---|---|
| Give the retry the same draws | A folder or a row that the first had named by one is there already, and a nonce would be used twice |
| Give it all the old inputs | They may be what made it raise |
| Raise at the end, and hold nothing back | The reader has acted on mixed items by then |
| Hold back every retry that differs | It was built. A second reading found that items with a time or a ref then raised, with no fault and no harm |

**Still open.** The right result, one name for all items, is given up. And a retry whose items differ by a clock or a file goes on with a warning, as in Ray.

**Tests.** `extras/retried_generator_mixes_two_draws.py`, and `test_a_retry_mixes_no_two_draws`.
