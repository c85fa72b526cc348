# F85: children that shared out a queue lost some of its items

**How it showed.** Three processes took 90 items from a queue, and each wrote its own to a file. Their task died between two joins. Some items were then in two files and some in none, in 5 runs of 10. Nothing was said.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [F34](F34-joined-process.md) gave each child that had ended a tape, so its file was left as it was. But the replay shared the items out in another way, and the others wrote theirs anew.

**Fix.** A child that has run beside another leaves no tape if it may have heard from one (`_worker/inputs/siblings.py`). It is run again in full, and so appends twice, as [F11](F11-children-run-again.md) says. It has heard if it has:

- read or polled a queue, a `Pipe` or a manager, a named pipe, or any descriptor that it was born with;
- had native code read a named pipe, or a pipe or a socket that it was born with, which a stub ahead of `read` and its kin sees (`noise/pipes.rs`);
- tried a semaphore or a lock that might have refused it, asked for a semaphore's value, or found an event set by `is_set` or a timed wait;
- touched writable shared memory. A child begins with none of those pages in place, so the kernel tells which it has used.

To wait for a lock or an event, or to `put`, tells a child nothing, so independent ones append once.

**Earlier fixes.** The first watched only queues, managers and `Value`, and so missed a `RawValue` and a `Pipe`. The second missed semaphores, `os.pipe`, and a child that had found a queue empty.
It also counted any shared memory that a child had, so independent children appended twice beside a `Barrier` or a `Value` that they never used.

**Tests.** `test_processes_that_share_out_a_queue_in_another_way_write_what_they_say`, `test_independent_processes_append_once_beside_what_tells_them_nothing`, and `children_share_work_by_raw_memory.py`, `children_share_work_by_native_code.py` and `children_share_work_by_a_semaphore.py` in `tests/bugs`.

**Cost.** Children that stop when they find an event set, or that give a lock a timeout, now append twice too. A child makes one more call of Python for each raw read and each `acquire`, and one more system call for each native read. Not measured.

**Native semaphores.** Stubs ahead of `sem_wait` and its kin now count any use of a shared one by other code than Python's own (`children_share_work_by_a_native_semaphore.py`). Where there are no stubs, every child counts as having heard.

**Appending twice.** Now that [a savepoint can hold the other children](../process-trees.md), their parent takes one when it sees such a child end (`children_that_share_a_queue_append_twice.py`).

Those that are still running [go on from a cut](../child-changes.md) (`running_children_share_a_queue.py`).

**Still open.** A job that can have no snapshot at all runs them again, with a warning.

## With no snapshot

A task or a call in progress now [raises](../raising-on-divergence.md) when a child that it has started again comes to a change that would show twice. The child waits two seconds for that verdict, since the worker's interpreter may be held by a thread that waits for the child.

An answered call's repeat, and that of a command which was under way, are [given up](F11-children-run-again.md#given-up-a-command-that-was-under-way-and-an-answered-call).

## A starting child kept its sibling from a cut

On a busy machine `running_children_share_a_queue.py` lost its children in 12 runs of 20. A new fork takes out its parent's breakpoints through `/proc/self/mem`. That write queued behind a sibling's append, which waited for a cut, which was declined for that descriptor.
After 64 tries the cut left the children out. The supervisor now lets writes to `/proc` through by itself, as it does those to pipes.
Twelve runs of twelve were then right, at a like load.
