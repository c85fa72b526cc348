# F7041: watcher is told too soon

**Found by** a tester of 0.3.0. WRONG answer, with no fault: a program that waits for a file to be closed is told so while a task is still writing it. A task opens a file for appending, writes ten lines over a second, and closes it. An outside program takes each file of that folder at `IN_CLOSE_WRITE`, as `inotifywait -e close_write` and uploaders do. It gets a file of one line. Right: ten, as in plain Python (the control).

**Cause.** One message said both that the worker had synced the file and that the node could close it. A descriptor's first append is synced at once.

**Fix.** They are two messages. The node keeps the file open from the first append until the worker closes it.

**Test.** `tests/bugs/appends/watcher_is_told_too_soon.py`.
