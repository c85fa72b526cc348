# G2008: a generator's retry after an exception mixes two attempts' items

**Found by** the tester of the core, as a lead.

**How it shows.** The reader keeps the first attempt's items, and is given the rest from a retry that has drawn other random numbers. There is a warning.

**Cause.** Such a retry is the same step going on, so all its inputs are new. [G171](G171-retried-generator-mixes-runs.md) mends only their order.

**Still open.** Nothing has been tried. The retry would have to be given the old inputs as far as its last item, and those may be what made it raise.

**Test.** `extras/retried_generator_mixes_two_draws.py`.
