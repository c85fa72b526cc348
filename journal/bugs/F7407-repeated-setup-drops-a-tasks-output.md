# F7407: repeated setup drops a tasks output

**Found by** a tester. LOST, from one killed worker. A task begins with a step that is safe to repeat, inside `unrecorded` as files.md advises for `rm -r`: it clears its output, or fetches an input. Then it opens the file. The replay repeats that step, so the file of the first attempt has gone, or is empty. Its writes are dropped with a warning, or become zeros with none, and a reader of the same bytes raises. Right: the files of a run with no fault. The control kills nothing.

**Cause.** 

**Fix.** It came with opening by identity. A replay that has run `unrecorded` code in the step, or started a child, goes by the path if the first file is not there. An unanswered step writes an emptied file again.

**Test.** `tests/bugs/files/repeated_setup_drops_a_tasks_output.py`.
