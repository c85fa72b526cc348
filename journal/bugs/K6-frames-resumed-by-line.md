# K6: frames were resumed by line number, which is not where they were

**How it showed.** A thread that waited in a `finally` went round again. A task waited on another event, or lost its context. After `savepoint()` a variable was split in two, or a stage was skipped.

**Found by** the audit of `d39d859`.

**Cause.** A pickle cannot hold a frame, so its line was begun again.

**Fix.** [Images](K4-pickle-is-trusted.md) hold threads and tasks as they are, and `savepoint()` asks for an image.

**Tests.** The five programs for K6 in `tests/bugs/checkpoints`.

**Cost.** As for K4.

**Still open.** An actor that [has pickles](../../docs/checkpoints.md) can still meet this, since resuming by line has been kept for GPUs.
`checkpoints/pickled_thread_is_resumed_elsewhere.py` shows it. No fix has been tried.
