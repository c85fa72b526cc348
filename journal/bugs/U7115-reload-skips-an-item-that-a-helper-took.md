# U7115: reload skips an item that a helper took

**Found by** a tester of 0.3.0. LOST data, in silence. No fault. A script takes a sample from its buffer by a helper of its own, and then meets a typo in the same statement. After `upwell resume --reload` the helper is run again, so that sample is never learnt. Right: it is kept, or the reload is refused, or it names the calls that it makes again. The page also says that "other calls are made again", but nothing tells the user which those are. journal/mending.md admits it (b9). The control calls `popleft` in the statement itself.

**Cause, from reading.** A call that takes an item is known by its name, and a helper has another.

**Fix.** None yet. The tester proposed: list the calls of the failed statement that had returned and are not kept, and ask for `--force`.

**Test.** `tests/bugs/mending/reload_skips_an_item_that_a_helper_took.py`.
