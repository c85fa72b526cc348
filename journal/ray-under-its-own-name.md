# Making `import ray` find Upwell

**Problem.** The import may be in a library, in a worker of a cluster that was started earlier, or in a subprocess.

**Options.** Putting `upwell` in `sys.modules["ray"]` and running the script with `runpy` reaches only that one process.
Shipping a package named `ray` would collide with the real one. Neither was built.

**Chosen.** One folder that holds `ray.py`, put on `PYTHONPATH`. Workers already get their driver's path, so they need
nothing new, and a program that does not use it costs nothing. `ray` is a module of its own, so that its `__version__` can
be Ray's. Each `ray.NAME` is the same module as `upwell.NAME`, or `except` clauses would meet two copies of a class.

**A trap.** Importing a submodule sets it on its parent. `import ray.util.placement_group` would have replaced the
function of that name, so modules that are already loaded are entered under both names at once.

**Ray's corners** in `Pool`, `Queue` and `ActorPool` were found by running the same expressions on Ray 2.61 and on Upwell.
Oddities that a program could rely on were kept, such as `imap` yielding its errors. Others were not: Ray's
`Queue.put(timeout=0)` fails although there is room.

**A deadlock.** An `Executor` submits its later calls from the thread that completes futures, so a task that waits for
those is not seen to be blocked. Two such tasks on two CPUs hung. The first test missed it, with a function too brief to
need a CPU of its own. Inside a worker, an executor's calls now hold none.
