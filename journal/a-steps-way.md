# What a step costs its workers

**The problem.** Once workers ran ahead, the main job's machine was full, and task workers were its largest cost. The budget for a step and its reward was 550 µs there, of which 230 are the job's, and 120 in the simulator beyond its work. **Both are missed.**

## The result

Four nodes on a quiet machine of 32 cores, workers ahead, appends deferred, seed 1, 7 s. The variants ran in turn, three times. These are medians with ranges, and every answer was right.

| | Useful, % | p99 of tasks; of calls, ms | An episode's first step, median ms | Task workers; their watchers, µs | Simulator, µs | Node loops, µs |
|---|---|---|---|---|---|---|
| Before | 53.8 (52.9–54.9) | 15.4 (15.3–16.8); 12.9 (12.8–13.8) | 7.9 | 1,587; 315 | 846 | 660 |
| **With the first four changes below** | **57.3** (56.1–57.6) | 7.8 (7.4–8.3); 10.9 (10.7–11.6) | 3.7 | 1,174; 297 | 792 | 631 |
| And a guided build | 60.4 (58.9–61.0) | 7.2 (7.1–7.4); 9.7 (9.4–10.1) | 3.2 | 1,081; 272 | 771 | 467 |
| Not guided, each rollout on its simulator's core | 61.3 (60.3–63.3) | 8.5 (7.5–8.9); 9.1 (7.0–9.6) | 3.7 | 1,139; 283 | 570 | 590 |

The first four were timed only together. Their own figures are from profiles on a busy machine.

| Change | By itself |
|---|---|
| **A warm task's variables are compared natively.** An `Outline` keeps the words of each scope and of each value's parts, and no object. A value is looked at in Python only if its words differ | The check was a sixth of task workers' samples, twice the reward's own work. It is now 2% |
| **So are the results of caches,** ahead of a task's first output | Under `cProfile`, 1.17 ms became 0.16 for a reward that writes a sample |
| **The order of locks is recorded natively.** Python has only a replay's waits | To make a lock, take it and put an item took 19 µs with cold caches, and takes 5 |
| **An actor counts its descriptors** only if the net has seen a call that could open or close one | No `stat` and no SIGSYS for a call. That was over half of the decision on a reply's checkpoint |
| Call sites remember each frame's code. What surrounds a task is in `run/tasks.py` | Not timed, and in every row above. With the last change, an empty call runs 22 of our Python functions for 33, and a first task 15 for 17 |

`tests/test_step_costs.py` holds the counts. An empty task or call makes under 40 calls, native ones included, and sends one message of 47 bytes. It adds about 240 or 200 bytes to the log. Beyond its wait, a read and a write, a task asks for its working folder, and a call for nothing.

## What was left

[A later entry](appends-without-python.md) has what became of the first and the last of these.

The profile is flat, and is mostly cold caches: 45% is the interpreter, with the reward's spin, 34% the kernel, mostly wake-ups, and 17% our Rust. Of the samples that hold the interpreter's lock, the job's spin has 22%, **`os.write` 23%**, submissions 11%, `get` 9%, and the way in and out of a task about 15%, its messages included.

1. **A deferred append runs dozens of Python functions,** and lies between a step's reply and the next call. It needs one native call.
2. **The rollout belongs on its simulator's core,** which is idle just when the rollout has work. That gains four points, though pinning simulators alone had gained little. The [trial](patches/rollout-on-its-simulators-core.diff) pins both from within the job, so it is a bound and no result. The engine would have to choose cores among the nodes of one machine, and keep a user's threads and children from inheriting them.
3. **A guided build gains three points,** and takes a quarter off the loops. It was trained on `benchmarks.shapes` and the parameter server. It has since become [the product's build](guided-build.md).
4. A rollout's step still has up to seven futex calls that the net catches, and two messages that only ask for results.

## What was not built, and wrong guesses

- **One word that says which mechanisms are in use.** Some twenty would each have to set a bit wherever their state changes, and one that forgot would skip its end in silence. Their tests and ends are under a tenth of the samples, so each mechanism is tested where it is called, and a plain step still runs in Python.
- The first profile was expected to show that way, and showed the check of inheritance. That had been made cheap for each submitter, but not for each task.
- The first outline compared a long string by an address that nothing kept. It also drew all variables again when one changed, which a pool of watchers does in each episode.
- It seemed that a profile could not well be kept in the repository: it has 4.7 MB, and names private functions by their units of compilation. Workers are killed and write none, so the trial read their counters from outside. It left out what a fork had inherited, which had the largest counts.
- Tasks were thought to announce each beginning. Only a tracer makes them slow enough for that.
