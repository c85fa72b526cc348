# Installing a `runtime_env`'s packages

**The problem.** `pip`, `uv` and `py_executable` were refused, and RLinf, NeMo RL and verl use them. Ray has each node resolve the requirements for itself, whenever it first needs them.
Here that would be a wrong answer: an actor that is recovered a week later would be replayed, or its image restored, against whatever the index had gained since.

## Who makes the lock

| Option | Why not |
|---|---|
| The submitter, by `uv pip compile` | A laptop has another platform and may not reach the lab's index. It cannot see what the nodes have, so `tensordict` would bring a second PyTorch. `remote()` would wait for the index |
| The first worker that needs it, with a note at the driver's shard | A detached actor outlasts those notes, and a build from source does not fit in them |
| **A task, whose result the code holds** | Chosen. Every read of a result is the same, it lasts as long as the code, and a failure is a value that each waiting task reads at once |

Only the last was built. A worker submits that task outside its history, since a warm worker has it cached and a replay would not. Each submitter has its own task, so they also leave a note at the driver's shard, and the first note wins.
That keeps a program on one set of versions, and a replayed script on the ones that it had.

## What the lock holds

pip keeps an installed package that will do. uv does too, but looks in one folder only. So the draft is given a *stub* for each of the node's packages: its metadata, and no files. `uv pip install --exact` then leaves just what the requirements need, and the stubs that are left are what the environment borrows.
Links to the node's own receipts would have let uv delete them in an upgrade. Ray copies the node's whole virtual environment.

Two builds of one C extension differ, and an image needs the very library that it had mapped. So what was built from source is built once, and its files go with the lock. Other machines are not asked whether they have the environment's libraries before a history is given up for an image, since they would install them first.
If they then cannot, the work waits, as its replay would have to.

## Waiting

A node knows an environment only by a hash, and learns the rest from a *scout*, as it does for `env_vars`. A scout that installed for minutes would hold its task's core, and so would one for each other core. If it only blocked, as in `get`, the node would start a process for every queued task.
So the scout says `Preparing`, and the node sets the tasks with that hash aside until its step ends. 300 tasks behind an index that does not answer have one process and no core.

## What it costs

`python -m benchmarks.environments`, on a quiet machine of 32 cores, in seconds. It is one run. Each package has 50 files and 1 MB, and comes from an index on loopback.

| | 20 packages | 200 |
|---|---|---|
| The first task, with the lock | 1.2 | 5.5 |
| The first on another node | 1.1 | 5.3 |
| The first of the next program | 1.0 | 4.0 |
| The error for a bad name | 0.2 | 1.9 |
| 1,000 more tasks; the same with no packages | 0.46; 0.37 | 0.51; 0.55 |

A first run gave 3 to 4 s for 20 packages, which looked like a node's timeout. It was the benchmark's own index, which dropped some of uv's connections.

## Wrong guesses

- A stub's receipt first listed no files, so uv left each in place, and the node's version passed for the one that had been installed over it. Only a test of an upgrade showed that.
- `uv run SCRIPT` looks for its project beside the script, and so found Upwell's own. Workers are given `UV_PROJECT=.`.
- uv reads none of pip's settings. With `pip`, a private index in `pip.conf` would have been passed over for the public one, so those settings are handed on.
- A lock's `legs==1.0` also matches `1.0+cu128`, and uv prefers that. So a second machine had another build once the index had gained one. Pins are now `===`.
- With both `pip` and a `py_executable` that has packages of its own, the packages were installed and silently unseen. To put them on its path would mix two sets of versions, and an inherited `pip` is no mistake, so it now warns.

## Left

A program keeps a failure to lock, even one from a passing outage. A `py_executable` whose Python has a new folder each time, as `uv run --isolated` has, gets no snapshots. `upwell replay` puts the packages first on the path of its own Python, so a NumPy among them is not used. There is no `conda`.
