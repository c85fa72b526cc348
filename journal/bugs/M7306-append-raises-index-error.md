# M7306: an append raised the engine's own `IndexError`

**Found by** a tester of 0.3.0, once, on a hundred nodes. A rollout of the main job raised it from `os.write`, as it was replayed after a blackout.

**Cause.** A work item keeps the pieces that it has appended, and joins each to the last. Its threads did so with no care for each other. One could look at the last piece, and then store over it in a list that another had emptied or added to.
So a checkpoint could also lose a piece, or have one twice. That this is what the rollout met is inferred: the tester named that line, and a run of the main job through blackouts on one machine did not show it.

**Fix.** The look and the store have no call between them, so no thread can come between. A checkpoint takes away only the pieces that it has stored. A lock would not do, since an image may find it held by a thread that is restored later than the one that needs it.

**Tests.** `tests/test_log_pieces.py` shows both without the fix. `tests/bugs/replay/main_job_through_blackouts.py` runs the job through reboots.
