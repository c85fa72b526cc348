# R1305: what a task's thread said of its replay was dropped

**Found by** the check of clients' records. It is likely one cause of [F991](F991-task-makes-its-folders-again.md), and [R1302](R1302-savepoint-forgot-its-coroutine.md) another.

**How it showed.** Threads named folders by native randomness. After one kill there was a folder too many.

**Cause.** A replay that comes to a new change asks its node to turn to the cut in reserve. That request, and any report of a divergence, named the step that the thread had taken. A task's other threads have taken none, so nothing was sent.

**Fix.** A thread reports on the step that started it.

A savepoint that failed also forgot that there had been a draw, so no such request was made. It is now remembered.

**Tests.** `threads_make_a_folder_too_many.py`, and `tests/interception/test_obstacles.py`.
