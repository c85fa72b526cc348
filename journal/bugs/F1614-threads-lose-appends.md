# F1614: threads that shared a descriptor lost appends, with no fault

**Found by** CI: the main job lost two of its 4,272 samples. We first blamed a crowded machine, and gave that test spare cores. It failed with those too.

**Cause.** A handle leaves a write out while the log is ahead of it. After a live write it raised the log's count, and then its own. The fix for F1505 put a system call between the two, so another thread could run there.

**Fix.** Both rise with no call between them (`_worker/effects/files/handles.py`).

**Test.** `tests/bugs/appends/threads_lose_appends_to_one_descriptor.py`.
