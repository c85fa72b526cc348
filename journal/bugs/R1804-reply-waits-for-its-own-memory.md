# R1804: an output waited for ever for memory that its own worker had

**How it showed.** An actor left its machine 60 MB of 900, and its reply never came.

**Found by** review of the fix for [R1308](R1308-reply-in-short-memory.md).

**Cause.** An image on disk was tried only with a sixteenth of the process's size free, and 32 MB more. That is a margin, and more than one needs.

**Fix.** After ten seconds the image is tried all the same. The output still waits for it. If the kernel kills the worker, that is [a kill for memory](M1215-killed-work-never-moves.md) like any other.

**Test.** `memory/reply_waits_for_its_own_memory.py`.

**Cost.** The kernel may choose another worker to kill.
