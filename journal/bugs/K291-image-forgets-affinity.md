# K291: an image lost its actor's affinity, niceness, scheduling policy and group

**How it showed.** An actor set these in its constructor. After a drain it ran on all cores and with group 0. Before K141's fix a light actor was replayed, and set them again.

**Found by** programs written to test the fixes to the cluster.

**Cause.** The kernel holds them, and only resource limits were set again. And a second after a recovery, the node put back the niceness that the worker had had before.

**Fix.** Those that have changed are set again, as are the user and the other groups (`snapshots/limits.py`). The node leaves a worker that has made itself nicer as it is.

**Test.** `identity/drain_forgets_affinity_and_group.py`.

**Cost.** Seven system calls for each image. Not measured.

**Limits.** They are read from, and set for, the thread that takes the image. What a machine does not allow is passed over. A niceness below a worker's usual one is not kept. A pickle holds none of them (K4).
