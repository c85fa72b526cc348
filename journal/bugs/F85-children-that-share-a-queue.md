# F85: children that shared out a queue lost some of its items

**How it showed.** Three processes took 90 items from a queue, and each wrote its own to a file. Their task died between two joins. Some items were then in two files and some in none, in 5 runs of 10. Nothing was said.

**Cause.** [F34](F34-joined-process.md) gave each child that had ended a tape, so its file was left as it was. But the replay shared the items out in another way, and the others wrote theirs anew.

**Fix.** A child that has taken from a queue or a manager, or read a shared `Value`, and has run beside another, leaves no tape (`_worker/inputs/processes.py`). It is run again in full, and so appends twice, as [F11](F11-children-run-again.md) says.

**Test.** `test_processes_that_share_out_a_queue_in_another_way_write_what_they_say`.

**Still open.** Work that is shared out by other means, such as a `RawValue` or a pipe under a lock, is not noticed, and some can be left out (`tests/bugs/files/children_share_work_by_raw_memory.py`).
To drop the tape of every child that takes a lock would mend that, but children that only append under one would then do so twice. That was not tried, nor was logging the tapes of all siblings at once.
