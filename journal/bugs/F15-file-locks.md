# F15: the replay of a `FileLock` went another way

**How it showed.** Two tasks took numbers under the `filelock` package's lock. A replay raised `BlockingIOError` as it *released* one.

**Found by** a later run of [the fifth audit's ordinary programs](../audits.md#ordinary-programs).

**Cause.** `os.fstat` was not recorded, so it described the placeholder, which has no name. The package took the lock to be on a removed file, and tried again. And a lock's
request did not say what was asked for, so the release was given a refusal that was meant for another.

**Fix.** `os.fstat` of a recorded file is a request, and a lock's has its operation.

**Test.** `test_a_replay_is_told_the_same_of_an_open_file_and_of_its_locks`.

**Cost.** An entry on the tape for each `os.fstat`.

**What no engine can give.** A lock dies with its holder. If another takes it before the replay has finished what the lock guarded, both have been inside at once.
