# U7115: reload skips an item that a helper took

**Found by** a tester of 0.3.0. LOST data, in silence. No fault. A script takes a sample from its buffer by a helper of its own, and then meets a typo in the same statement. After `upwell resume --reload` the helper is run again, so that sample is never learnt. Right: it is kept, or the reload is refused, or it names the calls that it makes again. The page also says that "other calls are made again", but nothing tells the user which those are. journal/mending.md admits it (b9). The control calls `popleft` in the statement itself.

**Cause.** A call's effect was known only by its name, and `sample` was on no list.

**Fix.** A call is made again only if what it calls is known to change nothing (`reentry/effects.py`). So this is refused, and the call is named.

**Test.** `tests/bugs/mending/reload_skips_an_item_that_a_helper_took.py`.
