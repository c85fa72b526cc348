# K20: the trial of an image kept the actor's locks

**How it showed.** By reading, for [K12](K12-library-keeps-a-locked-file.md). An actor that closed an HDF5 file and opened it again could be refused its own lock, with no failure at all.

**Found by** a reader of the code, during the work on K12.

**Cause.** An image is tried in a fork while the actor goes on. The fork had a copy of every descriptor, and a `flock` lasts until the last is closed.

**Fix.** The fork closes them first, and no Python code runs until it has.

**Test.** `a_trial_does_not_keep_a_lock_that_the_process_gives_up`.

**Cost.** The actor stands still for one more fork with each whole image.
