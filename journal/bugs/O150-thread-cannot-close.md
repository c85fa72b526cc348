# O150: a script's thread could not close what it had opened during an attempt at a snapshot

**How it showed.** With no fault, `os.close` did nothing for three of the pipes that a submitted script's bare threads made in eight seconds, so their readers saw no end.

**Found** while fixing O17.

**Cause.** The fix of [O17](O17-script-ends-by-signal.md) took whatever had been opened during a snapshot for the engine's own. But threads that do not take turns run on until the snapshot is refused for them.

**Fix.** While there is such a thread, only the spooler's new descriptors are added. A native library's threads refuse no snapshot, so what they close is never guarded.

**Test.** `test_what_a_jobs_thread_opens_during_an_attempt_at_a_snapshot_can_be_closed`, in `tests/test_jobs.py`.

**Cost.** None.
