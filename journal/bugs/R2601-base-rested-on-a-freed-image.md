# R2601: a warm worker's cuts rested on an image that had been freed

**Found by** the author of cuts, in one of three runs of the test for [R2600](R2600-idle-cut-passed-for-progress.md).

**How it showed.** A task's chain could not be restored, since an ID had expired. It was replayed, and returned another key than it had told an actor, with a warning.

**Cause.** One task had taken a savepoint, and the release of that image was waiting behind the next task's gate. That task's base took the same image for its reference, and the new hold queued behind the release.
So the node freed the image just ahead of the cut that named it. Every later task of that worker built on the same base.

**Fix.** A hold for the sake of a snapshot cancels any release of the same object that is still held back.

**Test.** `steps/warm_task_crashes_at_its_marker_for_ever.py` meets it now and then.
