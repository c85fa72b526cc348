# O142: `upwell replay` could not run a call of an actor that had a savepoint

**How it showed.** It ended with "its worker has loaded the wrong modules".

**Found by** programs written to test the operator's tools.

**Cause.** The recording had the savepoint, and all the steps since the last checkpoint. A restored image wants the step in which it was taken.

**Fix.** The recording begins at that step, as a recovery does.

**Test.** `debugging/replay_fails_after_a_savepoint.py`.

**Cost.** None.
