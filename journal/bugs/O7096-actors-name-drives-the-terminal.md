# O7096: actors name drives the terminal

**Found by** a tester of 0.3.0. An actor's name has a line end and an escape sequence, as one that was read from a file or a coloured log may. It is minor. No fault. Seen: `upwell list actors` prints both as they are, so the row breaks and an operator's screen is cleared. So do `list tasks`, for a task's name or resource, and `explain`, for a job's arguments. `list jobs` and `list metrics` do not. The control's name is plain.

**Cause, from reading.** By reading, `cli/src/table.rs` prints cells as they come.

**Fix.** None yet. The tester proposed: escape control characters there, and in `explain`.

**Test.** `tests/bugs/jobs/actors_name_drives_the_terminal.py`.
