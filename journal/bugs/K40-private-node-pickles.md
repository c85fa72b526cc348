# K40: a private node saved every actor by pickles

**How it showed.** In a script with no cluster, an actor whose worker died lost all that [a pickle misses](K4-pickle-is-trusted.md): a signal's handler, a time zone, a library's counter. Nothing was said.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A worker took no images if its cluster saves nothing to disk. But a private node does recover from a worker's death, and so it fell back on pickles.

**Fix.** Its actors have images between calls and with replies, as on a cluster. Long steps still have no savepoints there, and are replayed.

**Test.** `test_an_actor_comes_back_with_what_no_pickle_holds`, in `tests/test_embedded.py`.

**Cost.** An actor there now pays for images as it would on a cluster, and no longer for a pickle at its birth. That was not measured.
