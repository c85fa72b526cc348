# B6703: an actor's own thread never turned to its cut in reserve

**Fixed.**

**How it showed.** A thread or coroutine that had outlived its call drew natively, and appended the draw or named a folder by it. After a kill the file had one draw and the actor another, with a warning at most.

**Found by** a matrix of runners, sources and channels, each killed as soon as its draw showed.

**Cause.** Such a change has a cut in reserve, to which a replay turns when it comes to other bytes or another name. Each of the three parts of that knew only steps.

- The thread's input log had no note of its saves, so nothing said that a logged change lay ahead.
- A replay takes no base while one does, since that would replace the reserve. It asked only the steps' input logs.
- The node ignored a doubt or a refusal that came from no attempt.

**Fix.** All three now cover an actor's background.

**Tests.** `tests/bugs/randomness/background_thread_keeps_another_native_draw.py`. In one run of that matrix, threads and coroutines were right for 39 of their 50 cases, with every append, folder, move and map among them.
One commit to SQLite raised `OutcomeUnknownError`. The other ten were sockets and the contents of a new file, which are R3201.
