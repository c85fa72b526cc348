# R7169: reader of a growing file cannot reply

**Found by** a tester of 0.3.0. ERROR in place of a result, after a long wait; no fault. A task has a thread pool, and reads the new lines of a 20 MB log that another process appends to every millisecond. Its first call waits, and it then raises `NondeterminismError`: "it changed while the image was being written". A submitted script does the same, and an actor's replies wait. Right: it goes on. With `--control` the writer has stopped. 0.2.0 went on after 27 s. R540 admits lasting obstacles, but no page names this one.

**Cause.** An image holds each open file of under 64 MB, and is refused if the file changes during that copy (crates/snapshot/src/image/files.rs:442). A file that keeps growing always does. The work needs output snapshots for its thread, so nothing can leave it.

**Fix.** A file that is open only for reading is taken at the length that it had at the pause. It may have grown since, if two readings of that much agree. For one that is rewritten in place, see [R7504](R7504-reader-of-a-rewritten-file-cannot-reply.md).

**Test.** `tests/bugs/concurrency/reader_of_a_growing_file_cannot_reply.py`.
