# R5: a re-run saw a world that was half replayed and half live

A thread that slept ten minutes before stopping a search stopped it at once. A task that slept while its helper started found no helper. One that polled with a
deadline found that past. A forked child drew new numbers, while the file that it wrote was replayed.

**Found by** the audit of `d39d859`.

**Cause.** A replay skipped every sleep that had been begun, though threads and children take real time. When a place's record ran out, its clock jumped
to the present in the middle of the replay. And a child's seed was not recorded.

**Fix.** Sleeps are not skipped, and count as work when checkpoints are timed. Until a replay has caught up, a read that has no record gives the last replayed
time plus the time since. A child's seed is drawn from the record before the fork.

**Tests.** In `tests/bugs`: `time_limit_fires_at_once.py`, `sleep_for_helper_is_skipped.py`, `deadline_is_past_in_replay.py` and `forked_child_half_replayed.py`.

At first sleeps counted only for pickles. For an image they counted a twentieth, so a loop that slept and made calls for 30 s stalled for 28 s after a kill.
`time.sleep` in a step with a history now counts in full: `sleeper_is_slow_to_recover.py`. Other timed waits, such as `Event.wait`, still count a twentieth.

**Cost.** A replay takes as long as the first run slept, back to the last checkpoint. Not measured. The standard library's own reads are still of the
present. So `asyncio.timeout_at` records how long it had, and so do the program's own calls of `call_at` and `Timeout.reschedule` (`rescheduled_timeout_is_past.py`).
