# R601: a call was run without its arguments

**How it showed.** A plain actor used DuckDB, and its worker was killed. The next call raised `TypeError` for a missing argument. With a default
for that argument it was answered, wrongly and in silence. The first release has no cuts, and so lacks this bug.

**Found by** running programs on real libraries through the deaths of workers.

**Cause.** A savepoint takes away its step's arguments and the front of its history. It is no output, so it needs no cut, and the chain stayed
current from before that step began. A restore prefers the chain, and then sent the step as the savepoint had left it. Only a plain actor
has both: it takes cuts once a native library's thread has run, and keeps its savepoints.

**Fix.** A chain is not current while an open step that it has not begun has a savepoint. That is worked out when the chain is asked for,
so the order of the two records does not matter.

**Tests.** `tests/bugs/images/call_after_an_output_snapshot_loses_its_arguments.py`. Kills at random between short calls hit the gap in one run of three, and a
sweep of twenty delays in none of four. A long call holds it open.

**Not covered.** The simulator's runs with cuts did not find it.
