# B6101: a generator's savepoint was behind its items

**Fixed.**

**How it shows.** A generator whose items differ in a replay is saved before it has repeated them all, and dies again. Its reader is then given the first run's items and the later ones of the second, with a warning. It should raise.

**Found by** `upwell-sim --gates`, at seed 2697. It was not tried with real processes.

**Cause.** A savepoint was taken once the step had repeated its history, in which items have no place. It was then said to cover every saved item. So when the restored process yielded the rest, that passed for a retry by `retry_exceptions`, whose items may differ.

**Fix.** No savepoint is kept until the step has repeated its items too, as was already so for output snapshots.

**Test.** `a_generator_that_is_saved_as_it_repeats_its_items_mixes_no_two_runs`, among the simulator's hard cases.
