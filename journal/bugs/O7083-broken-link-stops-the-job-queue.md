# O7083: broken link stops the job queue

**Found by** a tester of 0.3.0. HANG. One ordinary fault: one link between two living nodes of four is broken. The cluster bypasses it, all nodes stay ready, and a job with no claim runs. But a job with `--cpus 1` stays queued on an idle cluster of 8 CPUs for as long as the link is broken, and `explain` says "for a moment longer". It starts within seconds once the link is healed. With `--control` no link is broken, and it starts at once. By the same code a parked job does not go on, and jobs that hold each other up are not parted (not tried).

**Cause, from reading.** The node that lists the first waiting job dials every other node itself, with no relay, and plans nothing unless all of them have answered (`is_whole`, crates/watch/src/admission/mod.rs:62, in `carry_out_plan`). So any one of its links stops the queue of the whole cluster.

**Fix.** None yet. The tester proposed: ask through the nodes' own relayed connections, or let another node make the plan. Have `explain` name the node that does not answer.

**Test.** `tests/bugs/jobs/broken_link_stops_the_job_queue.py`.

A second tester found it too, with five nodes and a job that claims one CPU (`broken_link_keeps_jobs_queued`).
