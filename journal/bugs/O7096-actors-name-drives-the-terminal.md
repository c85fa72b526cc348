# O7096: actors name drives the terminal

**Found by** a tester of 0.3.0. An actor's name has a line end and an escape sequence, as one that was read from a file or a coloured log may. It is minor. No fault. Seen: `upwell list actors` prints both as they are, so the row breaks and an operator's screen is cleared. So do `list tasks`, for a task's name or resource, and `explain`, for a job's arguments. `list jobs` and `list metrics` do not. The control's name is plain.

**Cause.** Tables and `explain` printed users' text as it came.

**Fix.** Every cell and every line of `explain` has its control characters spelt out. `upwell logs` still passes on what a program prints, colours included.

**Test.** `tests/bugs/jobs/actors_name_drives_the_terminal.py`.
