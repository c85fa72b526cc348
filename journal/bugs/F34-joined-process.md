# F34: a `multiprocessing.Process` that had ended is run again

## Still open

A replay starts it again, so what it appended to a file is there twice. Nothing is said. The test is `tests/bugs/files/joined_process_appends_twice.py`.

A pool's piece is left out because all that it gives back is its result, which is logged. A process may answer by a queue, a pipe or shared memory, and a replay that left it out would wait for ever.
What is left to try is to leave out one that has changed files, and was started while its parent had none of those.
