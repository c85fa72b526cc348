# R313: a task's draw after joblib's work differed in its replay

**How it showed.** The test of [R131](R131-joblibs-processes.md) failed about one time in four. The list of results was right, but the next `np.random.random()` was not.

**Found by** an author of other fixes, who ran that test alone.

**Cause.** A piece was `np.random.normal`, whose pickle reads the global generator's state. From then on all of a task's threads share that state. joblib's thread pickled it while further pieces were being drawn, so the number of draws that followed was a race.

**Fix.** If a generator has come to be shared during joblib's work, its state at the end is recorded, and a replay is given that (`_worker/inputs/parallel.py`).

**Test.** `libraries/draw_after_joblib_differs.py`.

**Cost.** A few kB on the tape, once for each such task.
