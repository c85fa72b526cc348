# B6702: an actor's background showed a draw that its recovery did not repeat

**Found by** a matrix of runners, sources and channels, which kills the worker as soon as a draw can be seen.

**How it showed.** A thread or a coroutine that had outlived its call drew a secret, and showed it by `os.write(1)` or a native `creat`. The replay drew another, with no warning.

**Cause.** Such inputs are entries among the actor's turns. The output gate knew only the inputs of steps, and only Python's own prints and sends added the others.

**Fix.** The gate adds the thread's inputs to the turns, and sends and awaits any turns that are unsent, since an output may show their order too. It runs in a system call and cannot ask Python for an entry, so each input log is given the beginning of one.
Python takes the same way, under the session's lock, so that entries cannot change places.

**Test.** `randomness/background_shows_a_lost_draw.py`.
