# F3: a re-run met its own changes

**How it showed.** A claimed scene was never rendered, moved files were never counted, and a task loaded the model that it had just saved.

**Cause.** The record was dropped at a worker's death, and was never saved for a task's writes, after 256 changes, or where calls overlap.

**Fix.** Every change is saved as begun and as done, in tasks, in overlapping calls and in an actor's own threads. A kill keeps the record ([A2](A2-kills-redraw-inputs.md)).
A temporary name is saved before it is used. `crash_notes.py` is deleted.

**Tests.** The programs of F3 in `tests/bugs/files`, `tests/recovery/test_outside.py`, and `latest_symlink`, `spilling_buffer` and `claimed_scenes` in `chaos/ordinary`.

**Cost.** See [F1](F1-changes-made-again.md).

**A task that crashed itself** was made to forget what it had done since its last call, to get past its marker, and did that again (`crashing_task_appends_twice.py`).
It is now [shown just its marker](R10-retry-given-fatal-input.md) first. So a line that it appends ahead of looking for the marker is there once, even if it was meant to count attempts.

**Still open.** It still forgets its changes if it has no marker: if it counts its attempts by appending or by listing a folder, or changes another file between looking for the marker and its crash
(`crashing_task_logs_and_appends_twice.py`). Writes are matched by their place, so to keep those that follow the look would lose rows of a task that resumes from its own file.
