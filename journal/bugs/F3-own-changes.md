# F3: a re-run met its own changes

**How it showed.** A claimed scene was never rendered, moved files were never counted, and a task loaded the model that it had just saved.

**Cause.** The record was dropped at a worker's death, and was never saved for a task's writes, after 256 changes, or where calls overlap.

**Fix.** Every change is saved as begun and as done, in tasks, in overlapping calls and in an actor's own threads. A kill keeps the record ([A2](A2-kills-redraw-inputs.md)).
A temporary name is saved before it is used. `crash_notes.py` is deleted.

**Tests.** The programs of F3 in `tests/bugs/files`, `tests/recovery/test_outside.py`, and `latest_symlink`, `spilling_buffer` and `claimed_scenes` in `chaos/ordinary`.

**Cost.** See [F1](F1-changes-made-again.md).

**Still open.** A task that keeps ending its own process is made to forget what it did after its last call, and does that again: `tests/bugs/files/crashing_task_appends_twice.py`.
Keeping the changes and forgetting only the reads would mend that program. But one that counts its attempts by appending to a file, and crashes until there are three, would
then never get past its crash, and the two look the same.
