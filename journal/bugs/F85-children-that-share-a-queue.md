# F85: children that shared out a queue lost some of its items

**How it showed.** Three processes took 90 items from a queue, and each wrote its own to a file. Their task died between two joins. Some items were then in two files and some in none, in 5 runs of 10. Nothing was said.

**Cause.** [F34](F34-joined-process.md) gave each child that had ended a tape, so its file was left as it was. But the replay shared the items out in another way, and the others wrote theirs anew.

**Fix.** A child that has run beside another leaves no tape if it has read from one of `multiprocessing`'s connections, or has any writable shared memory (`_worker/inputs/processes.py`). It is run again in full, and so appends twice, as [F11](F11-children-run-again.md) says.

A first fix watched only queues, managers and `Value`, and so missed a `RawValue` and a `Pipe`.

**Tests.** `test_processes_that_share_out_a_queue_in_another_way_write_what_they_say`, and `tests/bugs/files/children_share_work_by_raw_memory.py`.

**Still open.** Work that is shared out by a bare semaphore, or by anything else that is not watched, can still be left out (`tests/bugs/files/children_share_work_by_a_semaphore.py`).
Only to give no tape to any child that ran beside another is sure. Every set of independent children would then append twice, which is F34 again and far commoner, so the tapes were kept.

The test for shared memory is too wide. Independent children append twice beside a `Barrier` or a `Value` that they never use. At first they did in every later task of that worker too, since `multiprocessing` keeps its heap mapped. An empty heap is now passed over (`test_independent_processes_append_once_after_a_value_has_gone`).
Before the test was widened, all of those appended once.
