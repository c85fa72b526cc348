# M9: all producers run before any consumer

**How it showed.** Queued producers all run before their consumers, so their results can fill the disk.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Jobs of one shape and depth share one queue, in order of readiness.

**Fix.** Under a backlog, functions that take refs go first, and the others take turns: see [who runs next](../who-runs-next.md).

**Tests.** `tests/bugs/storage/producers_fill_the_disk_first.py`, and `crates/scheduler/src/local/tests/turns.rs`.
