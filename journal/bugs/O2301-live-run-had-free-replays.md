# O2301: a script that died during a search had its inputs blamed

**Found** as a test that took 59 s of its 60.

**How it showed.** A submitted script whose Tune callback kills it died six times before it was given up, and not four. It was also made to forget what it had last read and changed.

**Cause.** It was treated as any code that ends its own process: exact replays at no cost, and then a forgotten tail. But a run of Tune is outside the history, so no replay of it is exact, and nothing in the log is to blame.

**Fix.** During such a run the last words include `Op::KeepInputs`, and the node heeds that for a call too. Each death then uses a retry.

**Test.** `test_a_submitted_search_that_keeps_losing_its_process_says_how_to_go_on` now counts the deaths.

**Cost.** A script whose search dies of a setting that it had drawn at random does not draw another.
