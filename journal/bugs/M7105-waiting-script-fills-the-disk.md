# M7105: waiting script fills the disk

**Found by** a tester of 0.3.0. ERROR that ends a job, with no fault. A submitted script gets one gradient of 8 MB after another from tasks, adds each to its weights, and drops it. So it holds 8 MB at a time. The node's disk has 2 GB. Seen: every value that it has ever read is kept, and `OutOfDiskError` ends the job, with the advice to drop refs. On three nodes and a large disk, an evolution strategy had 3 GB kept after 41 s, and each node had 1.4 GB of memory (one run). Right: it ends, as it does under `upwell run`, or if the script itself computes or sleeps. The control uses `upwell run`.

**Cause.** Only work, and a twentieth of waiting, brought a step's snapshot. Its history keeps every value that it has read.

**Fix.** A process counts the large values that it has read or put and then dropped. At 256 MB a snapshot is due, unless that would cost more than keeping them.

**Left.** Results that a step drops without reading them are not counted, since only the node knows their sizes.

**Test.** `tests/bugs/jobs/waiting_script_fills_the_disk.py`.
