# M9: all producers run before any consumer

**How it showed.** Queued producers all run before their consumers, so their results can fill the disk.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Jobs of one shape and depth share one queue, in order of readiness.

**Still open.** `tests/bugs/limits/producers_fill_the_disk_first.py` shows it. No fix has been tried.
