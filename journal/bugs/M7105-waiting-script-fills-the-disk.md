# M7105: waiting script fills the disk

**Found by** a tester of 0.3.0. ERROR that ends a job, with no fault. A submitted script gets one gradient of 8 MB after another from tasks, adds each to its weights, and drops it. So it holds 8 MB at a time. The node's disk has 2 GB. Seen: every value that it has ever read is kept, and `OutOfDiskError` ends the job, with the advice to drop refs. On three nodes and a large disk, an evolution strategy had 3 GB kept after 41 s, and each node had 1.4 GB of memory (one run). Right: it ends, as it does under `upwell run`, or if the script itself computes or sleeps. The control uses `upwell run`.

**Cause, from reading.** The first savepoint comes after 10 s of the script's own work (_worker/checkpoint/image/imaging.py:72), and waiting counts a twentieth (image/pace.py:21). So up to 200 s of values are kept. From reading, only an actor's arguments bring a snapshot by their size.

**Fix.** None yet. The tester proposed: take a savepoint when what is kept passes some hundreds of MB, and before refusing a value.

**Test.** `tests/bugs/jobs/waiting_script_fills_the_disk.py`.
