# F34: a `multiprocessing.Process` that had ended was run again

**How it showed.** A task joined a process that appended a line, and lost its worker. The line was there twice, and nothing was said.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A child had no session, so nothing in it was recorded. And it cannot be left out as a command is: it may answer by a queue, a pipe or shared memory.

**Fix.** It has a tape of its own (`_worker/inputs/processes.py`). If it has changed anything, its parent logs that tape when it sees it end. A replay starts it again with the tape,
so it reads and answers the same, and leaves out its changes. That goes for `fork`, `spawn` and `forkserver`. A child that a library starts, such as a data loader's, has none.

**Tests.** `tests/bugs/appends/joined_process_appends_twice.py`, and `test_a_process_that_had_ended_answers_again_and_changes_nothing_again`.

**Cost.** A save for each such process, and up to 64 MB of tape in it. It waits for no save itself, but to read a file of 100 kB takes it 0.2 ms and not 0.016, on a crowded machine.

A child now shares [a task's trouble with native code](F13-native-readers.md). One that leaves a writable memory map is run again in full, since its writes to that are.
What is left is counted under [F11](F11-children-run-again.md): a child that was still running or was killed, its other threads, and [children that race for their work](F85-children-that-share-a-queue.md).
