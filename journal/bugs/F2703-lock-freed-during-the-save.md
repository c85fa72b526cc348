# F2703: a recovered task was refused the lock file that it had created

**Found by** the tester of clients.

**How it showed.** A task polled for a lock by `open(path, "x")` or `os.mkdir`. It got it, and was killed at once. Its recovery, and every other waiter, then polled for ever.

**Cause.** The intent said that the name was taken. Its holder freed it while that was being saved, so the creation succeeded with no [token](F2555-two-create-one-lock-file.md) to show for it.

**Fix.** A creation that finds the name taken is refused as of that look, and is not tried (`effects/files/exclusive_files.py`). A recovery of a refused one begins with a new intent. Links and FIFOs are still tried.

The tester of this fix found that a folder whose name ended in a slash passed for free, so a recovery took another's for its own (`files/refused_folder_with_a_slash_is_claimed.py`).

**Test.** `files/lock_freed_just_before_its_creation.py`.
