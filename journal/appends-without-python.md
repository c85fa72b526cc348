# Appends without Python, and other cuts in a task's way

**Problem.** [Task workers](a-steps-way.md) took 1,170 µs for a step of the main job and its reward, and their watcher threads 300. The budget is 550, of which 230 are the job's. **It is still missed.**

## The result

Four nodes on a quiet machine of 32 cores, seed 1, 7 s. The two commits ran in turn, three times, and every answer was right. Processor time is from `schedstat`, in µs for a step and its reward.

| | Useful, % | A step's median overhead, ms | p99 of tasks; of calls, ms | Task workers | Watchers |
|---|---|---|---|---|---|
| Before | 59.1; 56.7; 37.7 | 1.21; 1.45; 4.98 | 10.8, 11.4; 11.0, 12.7; 22.5, 31.0 | 1,172; 1,181; 1,628 | 296; 301; 429 |
| **With the first four changes below** | 62.9; 59.7; 59.5 | 0.88; 0.94; 1.06 | 9.3, 9.5; 12.0, 14.1; 10.4, 13.3 | 930; 990; 920 | 186; 214; 204 |

The last run of each row had 139 and 60 s of its processors' time stolen. The four were timed only together, so what follows for each is from counts, and from profiles on a busy machine.

| Change | By itself |
|---|---|
| **`os.write` defers an append natively** | About 110 Python calls became none, and five system calls beside the send became one. It had 23% of the samples that hold the interpreter's lock, and has 11% |
| So does a waiter that its own task has started | Such a task ran the whole of the Python for each line, in both threads. That is each worker's first rollout, and any whose pool grows |
| **The interpreter's futex calls are not caught** | Up to seven traps a step became none: about 3% of the samples. Each wait for a lock had also asked the kernel for its thread's name |
| `remote()` and `get` are one function in Python, and an order's fields are plain members | 7, 5 and 4 functions became 1, for a task, a call and a get |
| A new number of arguments needs no `inspect`, and an importable class no cloudpickle | 150 calls of a batch's submission, and 20 for each class in a pickle |
| What a function reaches is worked out once, from bytecode that is read once | It was done twice, for 20 ms in all, when a worker first met a rollout |
| Abandoned actors set no alarm until one is due | Each submission had set one for 20 ms later, for half a minute after a scarce handle was dropped |

## How an append does without Python

The Python of an append asks a dozen mechanisms, and keeps four books: the handle's totals, the work item's lines, its markers, and the number of the write. To write all that again in Rust would have been a second copy.

So Python makes the first, and if that needed nothing but deferring it gives the run a *permit*. Permits carry one word, an epoch. Each other request of the outside raises it, and so does each mechanism as it begins to compare writes.
What native code knows already, such as races, draws and replays, is tested there. The books are kept natively as sums, and each owner pulls them when it next looks. A step's first append needs no Python either, unless that step has used the outside before.

A mechanism that forgot to raise the epoch would be passed over. Most are reached only through a request, which raises it for them. Six raise it themselves.

Of 364 random mixtures of appends with reads, syncs, rotations, threads and reopened descriptors, 360 lost their worker. All gave the files and results of plain Python. [A test](../tests/recovery/test_mixed_appends.py) keeps six.

Reading that code found [F5000](bugs/F5000-replay-takes-a-new-append-for-logged.md), a lost line.

## A pool of more than 64 threads passed for inheritance

On 2,000 nodes some rollouts spent half of their time on snapshots. A list of idle threads' queues is no data, but beyond 64 items its length counted. A slow node makes a rollout keep that many waiters, and each later one in that worker would then take a cut for every output.
A test shows the fault, and it is mended. That it was the cause there is likely, and was not shown.

## What failed, and wrong guesses

- **A get that rides on its submission gains nothing.** After two prompt gets in a row, the [trial](patches/early-gets.diff) sent the next with its submission, which spares 2.1 writes a step. In the runs above workers and watchers took 1,141, 1,130 and 1,194 µs with it, and 1,116, 1,204 and 1,124 without. The loops saved 1 to 49. A write is dear only if it wakes its reader.
- **`remote()` and `get` as native calls** were not built. With cold caches a native function costs what one in Python does, and the frames are what call sites, the trial of waiters and the wrappers of `Session` go by.
- **One word for a task's way in and out** was not built either. With cold caches on a busy machine, an empty task took 550 µs, and 274 with all of that way left out. Put back in turn, its beginning cost 46, the quick check of inheritance 83, the native ends 9, the end in Python 39, and the rest 99. A word would spare only part of the 39. The others need the whole way to be native.
- **The check of inheritance could run before the task,** which would take 0.4 ms off an episode's first step as the job times it. That moves the cost and saves none.

## What is left

| µs, about, from a profile on a busy machine | |
|---|---|
| The job's spins | 260 |
| Waits and wake-ups: 5.1 switches, and 3.7 of the watchers | 300 |
| Python: the job's own, a task's way, and each episode's start and end | 250 |
| Two submissions, 2.3 appends and a result, with their writes | 220 |

A worker's first rollout still spends 10 to 14 ms in its first step, on the first thorough look at its modules and on putting its code. An append through a file object, as by `logging`, still runs in Python.
