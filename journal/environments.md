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
- That pip's settings could be handed on to uv. See below.
- A lock's `legs==1.0` also matches `1.0+cu128`, and uv prefers that. So a second machine had another build once the index had gained one. Pins are now `===`.
- With both `pip` and a `py_executable` that has packages of its own, the packages were installed and silently unseen. To put them on its path would mix two sets of versions, and an inherited `pip` is no mistake, so it now warns.

## pip means pip

Testers of 0.3.0 wrote sixteen programs that failed. Nine came from having uv stand in for pip, and three from a lock that named only versions.

| Option | Why not |
|---|---|
| Translate more of pip's settings | Each of the nine needed a rule of its own, and pip has about sixty options |
| pip resolves by `--dry-run --report`, and uv installs those URLs | The download needs pip's passwords, certificates and trusted hosts again |
| `pip wheel`, and uv installs the files | It takes no account of what the node has, and refuses `pip install`'s options |
| **pip runs in the draft** | Chosen. It sees the node's packages by itself, so it needs no stubs. The translation is deleted |

Three things had to be done by hand. pip writes its Python's full path into each script, so that is replaced as the draft is published. It hides a folder from an isolated build only if a `.pth` file has that on a line of its own.
And only its output says which packages it has kept, so `--quiet` is taken away. A first try read that from `--log`, with which pip no longer prints why a build has failed.

**A lock has a digest of each package's installed files,** which works alike for pip and uv. A wheel's own hash would not: uv reports none. Other machines build nothing, so no file is run before it has been compared.
A user's `--hash` is handed on too, since it must also hold for a package that the first node had and another lacks.
A second process that names the same packages used to build them again, under the first lock's name. It now takes the first one's files.

**A failure stands only for the work that waited for it.** Having the lock's task retry would keep a mistyped index's user waiting for ten minutes, and pip does not tell an outage from a missing package.
Having a scout retry would leave a lock that nothing durable holds. So whoever submits looks at its lock until that is made, and submits a new task 5 s after the one that failed.

## Left

A `py_executable` whose Python has a new folder each time, as `uv run --isolated` has, gets no snapshots. `upwell replay` puts the packages first on the path of its own Python, and only then loads NumPy. There is no `conda`.
A package that is the node's own is known by its version alone. An editable package lacks the files of its project that lie outside its packages' folders.
