# S6300: two jobs that can give up nothing without loss hold each other up

**Found by** reading [how a deadlock is parted](../sharing.md#jobs-that-hold-each-other-up).

**How it shows.** Each of two jobs has a GPU in an actor that keeps no history, and waits for another. Both wait until one is stopped. `upwell explain` names the holder.

**Cause.** Such an actor cannot be stopped and brought back. Its cores can be lent while it runs, but not its GPU, a custom resource or its group's bundle.

**Still open.** A database would abort the junior. But the look cannot tell a deadlock from two runs of Tune that each have a trial pending, and there it would kill trials that were about to end.

**Test.** In `tests/bugs`: `two_jobs_hold_gpus_with_no_history.py`.
