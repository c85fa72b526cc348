# R352: a replay moved a generator that another thread had seeded during joblib's work

**How it showed.** A task's side thread seeded `random` and drew, while its main thread waited for joblib. About half of its replays drew other numbers.

**Found by** programs written to test the last fixes.

**Cause.** [R313's fix](R313-draw-after-joblib.md) set every generator that had become shared during the work to the first run's state. The side thread was by then at another draw.

**Fix.** Only one whose state has been read, and never set, is treated so (`_worker/randomness`).

**Test.** `libraries/joblib_moves_a_seeded_generator.py`.

**Cost.** None. A side thread that first reads the state during that work, and sets none, is not told from joblib's. That has not been tried.
