# O7069: scripts long output is kept twice

**Found by** a tester of 0.3.0. WRONG answer, in silence. One ordinary fault: a submitted script's worker is killed. A script that has output snapshots, here for a native draw, prints 6 MB over some seconds and is killed. The job ends with status 0, but its result has 4 MiB of that output twice, at every later `upwell wait`. Right: each line once. Nothing admits this. Scripts that printed all at once, or also made calls, were right in their one run each. The control kills nothing.

**Cause.** As the tester guessed. After a restore the relay's thread could save another piece between the reading of the rest's offset and its use.

**Fix.** The rest is written at the offset that was kept with it.

**Test.** `tests/bugs/jobs/scripts_long_output_is_kept_twice.py`.
