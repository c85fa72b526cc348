# C15: fractions of a resource were rounded up

**How it showed.** The last of six actors with `num_gpus=1/6` never started.

**Found by** the audit of `d39d859`.

**Cause.** A demand was rounded to the nearest ten-thousandth.

**Fix.** It is rounded down, with slack for floats such as 0.29.

**Tests.** `tests/bugs/scheduling/fractions_do_not_add_up.py`.

**Cost.** None.
