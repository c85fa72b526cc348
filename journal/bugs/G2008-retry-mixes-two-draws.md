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

## Clocks and files are given up

**The attempt** ([patch](../patches/hold-back-retries-with-no-new-input.diff)) counted the retry's inputs. An item that differed with no new reading, call or ref since the one before was taken to show a state that later items share, and the retry was held back as after a draw.

| The items | Before | With the patch |
|---|---|---|
| Share a name made from the time; or are the rows of a file that has changed, or shrunk (3 programs) | Mixed, with a warning | Raise |
| Each read a clock, hold a ref or come from a task (4) | Right | Right |
| Each have a time of their own, but were read in one go, on a pool's threads, or one item ahead (3, from a second reading) | Right | **Raise, with no fault** |

The last row is any paged query whose rows have a time, so the patch was taken out.

**No rule could be exact.**

```python
for step in range(4):
    stamps.append(time.time())
    yield step, stamps[-1]  # Raises once, ahead of the third.
yield "done"  # Or: yield stamps
```

The two endings read and yield the very same until the reader has items of both tries. To go on is right for the first, and wrong for the second. A file's contents can stand for the clock.
To give the retry its old readings would suit both, but one for `time.time() > deadline`, or for a bad line that has since been mended, would then raise again for ever. `on_divergence="fail"` ends the stream at any difference.

**Tests.** `randomness/retried_generator_mixes_two_draws.py`, `test_a_retry_mixes_no_two_draws`, and `test_a_retry_goes_on_if_each_item_has_a_time_of_its_own`.
