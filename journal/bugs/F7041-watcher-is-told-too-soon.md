# F7041: watcher is told too soon

**Found by** a tester of 0.3.0. WRONG answer, with no fault: a program that waits for a file to be closed is told so while a task is still writing it. A task opens a file for appending, writes ten lines over a second, and closes it. An outside program takes each file of that folder at `IN_CLOSE_WRITE`, as `inotifywait -e close_write` and uploaders do. It gets a file of one line. Right: ten, as in plain Python (the control).

**Cause, from reading.** The node opens the file for writing by itself, and closes it again after a descriptor's first append (runtime/src/appends/mod.rs:187).

**Fix.** None yet. The tester proposed: keep that descriptor until the worker closes its own, as a run does from the second append on.

**Test.** `tests/bugs/appends/watcher_is_told_too_soon.py`.
