# O8: the drill said "exact" of what it never compared

An actor with threads or coroutines, and any task that is not declared, gave an empty picture, and two of those counted as a
match. They are now listed as `not compared`.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/debugging/drill_calls_uncompared_exact.py`. `tests/recovery/test_drill.py` required "exact" of an undeclared
task, and now requires "not compared".

A drill also turned snapshots off, so it never tried the recovery that most actors get. It now asks for the kind of checkpoint that the
actor would have anyway: `test_an_actor_comes_back_from_images_as_it_would_on_a_cluster`.

It still said "exact" of an actor that differed only in what it did not look into: dates, paths, counters, slots, and tuples in sets or as keys.
Those are now compared. What an extension's object holds is not, since that may be a timer. A drill also failed if `UPWELL_KEY_FILE` was set.
Test: `tests/bugs/debugging/drill_overlooks_dates_and_slots.py`.
