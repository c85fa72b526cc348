# O7083: broken link stops the job queue

**Found by** a tester of 0.3.0. HANG. One ordinary fault: one link between two living nodes of four is broken. The cluster bypasses it, all nodes stay ready, and a job with no claim runs. But a job with `--cpus 1` stays queued on an idle cluster of 8 CPUs for as long as the link is broken, and `explain` says "for a moment longer". It starts within seconds once the link is healed. With `--control` no link is broken, and it starts at once. By the same code a parked job does not go on, and jobs that hold each other up are not parted (not tried).

**Cause.** The node that makes the plan dialled every other itself, and did nothing unless all nodes and shards had answered.

**Fix.** Every question and command of a watcher is tried by way of two other nodes if it fails, through the relays that drivers use. A node or a shard that stays silent for 15 s is left out of the plan, and `explain` names it meanwhile. The cost: a command waits 4 s for a frozen node, and not 2.

**Test.** `tests/bugs/jobs/broken_link_stops_the_job_queue.py`.

A second tester found it too, with five nodes and a job that claims one CPU (`broken_link_keeps_jobs_queued`).
