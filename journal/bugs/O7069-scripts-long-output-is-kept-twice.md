# O7069: scripts long output is kept twice

**Found by** a tester of 0.3.0. WRONG answer, in silence. One ordinary fault: a submitted script's worker is killed. A script that has output snapshots, here for a native draw, prints 6 MB over some seconds and is killed. The job ends with status 0, but its result has 4 MiB of that output twice, at every later `upwell wait`. Right: each line once. Nothing admits this. Scripts that printed all at once, or also made calls, were right in their one run each. The control kills nothing.

**Cause, from reading.** The relay stores the output in pieces of 4 MiB (_commands/script_output.py, `Output._save`), and no snapshot stops that thread. A restore puts the snapshot's unsaved rest after the pieces (`_Stream.divert`), though that rest still begins within them.

**Fix.** None yet. The tester proposed: keep the rest's own offset with it, and write it back there. It tries up to four scripts.

**Test.** `tests/bugs/jobs/scripts_long_output_is_kept_twice.py`.
