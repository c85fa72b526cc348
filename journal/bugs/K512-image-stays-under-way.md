# K512: an image that failed early stayed under way, and hung the main job

**How it showed.** In one run of three with a node's death, some simulators never answered again. They were on nodes that had survived. The only warning was that their checkpoints were falling behind.

**Found by** timing the main job. We first suspected [shared bases](../shared-bases.md), which had no part in it.

**Cause.** The thread that sees an image to the node first syncs the job's files. It listed the open ones by `realpath`, which raises if another thread closes one meanwhile: 453 times in 3,938, beside a thread that did
only that. This was ahead of the `finally` that tells the node, so the image stayed under way for ever. Its writer was then ended by the C library's `kill`, which the net took for the program's. So the next reply
needed an image, and waited for that one. The stuck worker showed that noise, one counted failure, the image's file still open and no thread. Which exception it had met is inferred.

**Fix.** A capture is ended whatever fails once it has begun. The listing passes over a descriptor that has gone, and the writer is killed by a call that is not caught.

**Test.** `test_an_image_whose_files_cannot_be_synced_holds_up_neither_the_next_nor_a_reply` in `tests/recovery/test_snapshots.py`, which times out without the first of those. Afterwards eight runs of
`python -m benchmarks.training --nodes 4 --cpus 4 --simulators 10 --seconds 20 --kill any` were right, with longest stalls of 1.0 to 3.5 s.

**Not explained.** One earlier run had a stall of 9.5 s.
