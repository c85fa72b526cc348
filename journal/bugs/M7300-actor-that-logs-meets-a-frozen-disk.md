# M7300: an actor that logs meets a frozen disk

**Found by** a review of the fix that was proposed for [M7098](M7098-hung-data-disk-stops-the-whole-node.md).

**How it showed.** An actor appended a line in each call, and its data disk was frozen. All work on its node waited.

**Cause.** Its reply was in the log behind the line. So the shard could only wait, or show the reply without the line, as a timeout would have had it do.

**Fix.** On such a disk no output enters the log ahead of its line. See [Holding back a worker](../holding-back-appends.md).

**Test.** `tests/bugs/storage/actor_that_logs_meets_a_frozen_disk.py`.
