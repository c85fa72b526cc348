# M1803: calls waited for ever for a checkpoint that had stalled

**How it showed.** The process that wrote an actor's image was frozen. After 64 MB more of calls, the actor answered no more.

**Found by** review of the fix for [M2](M2-small-calls.md).

**Cause.** Calls were held back until the checkpoint ended, and that was still copied only in the link's spare time.

**Fix.** A checkpoint that holds calls up is copied as urgently as a value. Each further 64 MB of calls, or as much as the checkpoint has, waits 5 s for it at most.

**Test.** `storage/stalled_checkpoint_holds_calls_for_ever.py`.

**Cost.** Behind a stalled checkpoint a history grows by 13 MB a second, until the disks refuse its calls.
