# F3: a re-run met its own changes

**How it showed.** A claimed scene was never rendered, moved files were never counted, and a task loaded the model that it had just saved.

**Found by** the audit of `d39d859`.

**Cause.** The record was dropped at a worker's death, and was never saved for a task's writes, after 256 changes, or where calls overlap.

**Fix.** Every change is saved as begun and as done, in tasks, in overlapping calls and in an actor's own threads. A kill keeps the record ([A2](A2-kills-redraw-inputs.md)).
A temporary name is saved before it is used. `crash_notes.py` is deleted.

**Tests.** The programs of F3 in `tests/bugs`, `tests/recovery/test_outside.py`, and `latest_symlink`, `spilling_buffer` and `claimed_scenes` in `chaos/ordinary`.

**Cost.** See [F1](F1-changes-made-again.md).

**A task that crashed itself** was made to forget what it had done since its last call, to get past its marker, and did that again (`crashing_task_appends_twice.py`).
It is now [shown just its marker](R10-retry-given-fatal-input.md) first. So a line that it appends ahead of looking for the marker is there once, even if it was meant to count attempts.

One that wrote another file after its marker still forgot (`crashing_task_logs_and_appends_twice.py`). Now it is replayed as far as its look at the marker, and does all from there on anew.
To keep the writes that follow the look would lose rows of a task that resumes from its own file, since writes are matched by their place. The marker is given up if a later change may undo
what came before it (`test_a_task_that_undoes_its_work_after_leaving_a_marker_does_that_work_again`). If the fatal input came before the look, this costs a retry in vain.

So did one that ran a command after its marker (`crashing_task_runs_a_command_and_appends_twice.py`). A command may undo anything, so it still ends the marker. But that is taken up again if every file that the task had touched
is then as it was. That costs a save and two looks at each of up to 256 paths, for each command of a task with a marker. Not measured.

**What stayed open.** It still forgets its changes if a request, a `Popen` or a move follows its marker (`crashing_task_moves_a_file_and_appends_twice.py`), since those may undo anything. Nothing has been tried for them.
So it does if a command follows the marker and one of those, or another command, came before it, or if that attempt was itself a replay.
So does an actor's call that writes after its marker, and a task with `max_retries=1`, which has no retry to spare.

And so does one that has no marker. No engine can do better there: a task that appends a line and crashes is the same program whether that is a row, or the count of its attempts for another to read.

**What is promised now.** No engine can do better, so the driver is told, and this is among what is not promised: see [what was under way](../unknown-outcomes.md). `crashing_task_moves_a_file_and_appends_twice.py` asks for one row, or for two and the warning.
