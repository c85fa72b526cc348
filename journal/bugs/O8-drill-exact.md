# O8: the drill said "exact" of what it never compared

An actor with threads or coroutines, and any task that is not declared, gave an empty picture, and two of those counted as a
match. They are now listed as `not compared`.

Test: `tests/bugs/commands/drill_calls_uncompared_exact.py`. `tests/recovery/test_drill.py` required "exact" of an undeclared
task, and now requires "not compared".

A drill still turns snapshots off, so it does not try a recovery from one.
