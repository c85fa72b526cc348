# R312: a signal's handler that did nothing cost an image

**How it showed.** With no failure, an actor with 16 MB of state and an empty handler for `SIGCHLD` took 77 to 90 ms to run a command, and not 10 to 14. A task with a timer and an empty handler made its calls ten times as slowly.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** [R130's fix](R130-alarm-was-not-replayed.md) took each run of the user's handler for noise.

**Fix.** A handler whose code only returns a constant changes nothing, and is not watched.

**Test.** `images/empty_handler_costs_an_image.py`.

**Cost.** It [broke `signal.pause()`](R354-pause-with-an-empty-handler.md), which has been mended. Any other handler costs what it did, since no replay could run it at the same point.
