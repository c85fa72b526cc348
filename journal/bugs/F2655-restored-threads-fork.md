# F2655: a thread's fork stored to a map twice, if its task went on from a cut

**Found by** the promise check, as `child-map:threads:native`.

**How it showed.** A book had one line twice, and nothing was said. A program that was killed just after its forks' stores repeated 11 in 23.

**Cause.** Such a fork [counts as a store](F6-memory-maps.md#forks-of-an-actor-with-threads-or-coroutines), so its cut has twins. But a restored process ended its views at any fork, and so gave the child the file itself. The earlier test made no native draw, and did not show that.
Two guesses at time lay beside it. A cut between that one and the fork had no twins. And one that began over 0.1 s after it could find the fork alive.

**Fix.** That fork is lent the views. Its thread counts as storing until the fork has been made, and later cuts wait from then. None of 11 such kills repeated a store.

**Test.** `maps/restored_threads_fork_stores_twice.py`.
