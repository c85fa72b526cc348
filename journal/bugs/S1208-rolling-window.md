# S1208: a rolling window of small values was refused on disks with room

**How it showed.** A script that kept its latest 125 MB of 25 kB values, on disks of 500 MB, got `OutOfDiskError` in about half of its runs.

**Found by** a re-run of the earlier testers' programs.

**Cause.** A node counted the room for writing its logs again twice, once as if it were the swap file's. And a request was refused after two seconds, even while a snapshot was freeing its room.

**Fix.** That room counts once. A request waits, for up to a minute, while its shard makes or spreads a snapshot or the full node writes a log again. Waiting alone was tried first, and failed 11 runs of 12.

**Test.** `storage/rolling_window_of_small_values.py`.

**Cost.** A refusal comes later on a disk that is full of small values. There is a new message.
