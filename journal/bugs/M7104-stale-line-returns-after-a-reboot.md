# M7104: stale line returns after a reboot

**Found by** a tester of 0.3.0. ERROR, in other tasks than the one that was recovered. It takes one ordinary fault: a machine reboots, which empties /dev/shm. The control has no reboot.

**Cause, from reading.** files.md says that a work item's own lines are put back when a temporary folder was emptied, though those of others, on which they rest, are not.

**Fix.** None yet. The tester proposed: in the engine, keep a task's earlier lines apart if it had read the file, as is done on another machine. In the benchmark, let `take` clamp its span and `Collector.finish` skip an excerpt that raised, so that timings can never cost the verdict.

**Test.** `tests/bugs/appends/stale_line_returns_after_a_reboot.py`.
