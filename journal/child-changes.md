# A cut ahead of each change that a child makes

**Problem.** Nothing saw a child's system calls. So a running child was started again and repeated its writes ([F11](bugs/F11-children-run-again.md), [F85](bugs/F85-children-that-share-a-queue.md)),
and its files were guessed from its arguments ([K671](bugs/K671-what-a-tree-leaves-out.md), [F570](bugs/F570-replay-wrote-to-anothers-file.md), [F865](bugs/F865-commands-appended-twice.md)).

## Options

All but the chosen were weighed on paper.

| Question | Not chosen | Chosen |
|---|---|---|
| How are calls caught? | The net passes to no child. A preloaded library misses static programs. `ptrace` stops at every call, and a snapshot needs it for itself | A seccomp filter that notifies. The net has each new process put it on before its first instruction |
| Who listens? | The worker. Once it had gone, each write of a daemon that it had left would fail with `ENOSYS` | A supervisor, which lasts as long as any filter does, and lets writes to pipes through by itself |
| What makes a change happen once? | A tape, as for native code. The child's reads, clocks and races would have to be on it too | A cut that holds the child in its call. Only that call is in doubt, and it is looked for |
| Who makes the change? | The worker, which has other rights, another umask and no such descriptor | The child, unless its path is displaced or the change is found to have been made |
| May a signal cut a held call short? | Yes, as by default. `mkdir` would then fail with `EINTR` for as long as a cut takes | No. `ptrace` cannot stop it either then, so the supervisor answers `ERESTARTNOINTR` to a thread that is being stopped |

The worker looks at a call and answers it while no pause can begin. So no cut has a child ahead of a call whose permit has been used up.

**A growing file needs one cut.** What is written beyond the size that it had at the last pause is taken off at a restore, unless another process has added more.

**Scratch needs none.** What children have made since the last pause, by `mkstemp` or in a temporary folder, is noted in a list on that disk, and a restore or a second try removes it. A task that ran `gcc` 60 times through two deaths:

| | Seconds |
|---|---|
| Before calls were caught | About 25 |
| A cut for each change | Over 90 |
| Scratch goes without, once there has been a cut | 68 |
| And before any, for a job's only command | 59 to 71 |
| And for a command that a replay runs again | 24 |

In the third row only 126 of 841 cuts were the children's. One cut brings cuts on all that the job itself does afterwards, so what counts is to need none.

The service of Weights & Biases is not followed. It logs without pause, and each line waited 4 s for a cut that a pending connection kept from being taken. Its [adapter](bugs/F510-wandb-run-is-left-empty.md) was right already.

## Copiers

A cut syncs several files and the log, so one for each file will never do for `tar x`. These were weighed on paper.

| Option | Why not |
|---|---|
| Undo what any child has made in a new folder | A program with random names or contents would hand a consumer both its first files and its second |
| Hide new files until the next cut | That is exact. But every look at a path, every listing and every message would have to be held, in every child |
| Undo nothing, since `cp` and `tar` write over what they find | `cp -n` and `tar -k` would keep half a file, and `git` would fail |
| List the files where scratch is listed | That disk may be lost while a shared one stays |
| **Undo what a known copier has made in one folder, by a list in that folder's attributes** | Chosen |

`cp`, `tar`, `cpio`, `unzip` and `git clone` make the same files whenever they go on from the same point, if their input is the same. So a restore removes the batch, and they make it anew. A listed file that has gone was taken by a consumer, and is made with no name.
Only the last is in doubt, as ever. A batch ends with its folder, at any pause, and within 250 ms. It needs a folder of the work item's own. Batches across folders were dropped: a consumer may take a whole folder, and its list with it.

Two mistakes showed in the test. A restored copier was known by `/proc/PID/exe`, which is the worker's Python, so it had no batches and the test took 166 s where it takes 20. And the file that had the cut was not listed, so it came twice.

One run each, at a load of 105 to 140. Those before were on two cores, and those after were not pinned, so go by the counts.

| | Cuts before | Seconds | Cuts after | Seconds |
|---|---|---|---|---|
| `cp -r` of 90 files in three folders | 185 | 12.6 | 6 | 1.6 |
| `git clone` of the same, with loose objects | 365 | 24.1 | 92 | 5.8 |
| `tar x` of the same, and `rm -r` | 279 | 15.4 | 99 | 7.5 |

Once the library cache was checked only once, and a child [answered in one run](process-trees.md), those three took 0.6, 1.7 and 1.6 s at a load of about 55. A `cp -r` of 3,760 files took 7.5 s and 169 cuts.

Each folder, move and removal still takes a cut, as does each file of any other program.

## Wrong guesses

- **That all which a command has changed is the job's own writing.** A module that `find -exec sed` had edited then reached the running program. Only one that the command names counts.
- **That the thread could settle the call in doubt when it next ran.** A restored process may take a cut first, which noted the file's size anew. A pool then added a row twice in about half of its runs.
- **That children seldom hold what a cut declines.** `rm -r` is always in the middle of a listing. Each of its removals waited 4 s for 64 tries, and a script took 140 s where it now takes 19. Listings, locks and files that are both read and written are now held.
- **That a process which is no descendant must be a leftover.** The supervisor killed a living worker's `sleep &`.

## What it costs

One run each, in seconds, on one node of a machine at a load of 100 to 180.

| A task that runs | Before | Now |
|---|---|---|
| `true`, as its worker's first command | 0.05 | 0.06 |
| `echo a > f` | 0.07 | 1.8 |
| 100 appends | 0.09 | 4.3 |
| 10,000 writes to a new file | 0.7 | 4.1 |
| 10,000 writes to a pipe | 0.07 | 0.3 |
| `cp -r` of about 90 files | 0.2 | 17 |
| `gcc` on one line | 0.8 | 2.2 |

Without root a filter needs `no_new_privs`, so `sudo` inside a script fails. A signal that comes in the instant before the supervisor has taken a call can still give `EINTR`.

## Not done

- The guesses from a command's arguments, a pool's audit hook and `siblings.py` stay, since nodes with no net have nothing else.
- Talking to a child is no faster. A task with a `DataLoader` took 278 cuts for 120 batches, of about 90 ms each at a load of 70. One goes with each call that it makes.
  The other was found in the `connect` by which it fetches a batch's memory, and is first refused for that socket. Each pause has every child make some dozens of system calls, which could be made in one run.
