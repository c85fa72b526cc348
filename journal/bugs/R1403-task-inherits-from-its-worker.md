# R1403: a task's calls rested on what earlier tasks had left in its worker

**Found by** the tester of the listed bugs. [R2](R2-calls-applied-twice.md) had been called closed.

**How it showed.** A task drew 5 from its module's counter, and told an actor. Its replay drew 0, and the actor had both.

**Cause.** To read a global makes no system call, so nothing recorded it or asked for a snapshot.

**Fix.** `run/inheritance.py`. Each of the user's variables has a fingerprint from when its code was loaded: globals, attributes of classes, closures, defaults and cached results.
Ahead of its first output, a task on a used worker compares those that its code can reach by name. If one differs, the task takes output snapshots. The data of a module whose import read a clock, entropy or a file always counts as changed, but for constants that stand in its source: those had made a fan-out six times slower. So does a variable that holds an extension's object, such as `MjData` or a `torch.Generator`. The tester of this fix found both.
A replay that finds any such change gives its worker up, at no cost in retries. The environment variables that imports have read are logged again by each task.

**Rejected.** To record the variables, and set them in the replay, takes no snapshot. But a flag that says "set up already" would come back without what it stands for.
To count any filled `functools.cache`, or a list of idle threads, as a change would give the main job snapshots.

**Tests.** `listed/warm_counter_applies_a_call_twice.py`, and `tests/recovery/test_inheritance.py`.

**Cost.** A task that keeps a cache in a global, and makes calls or changes, waits for a snapshot at each. A task with no output pays nothing. Not measured.

**What is left.** A library's own globals, a cached result that was drawn at random and never changes, a change deep in a large object or behind an inner one's pointer, and one that the task undoes before its first output (`listed/flushed_buffer_is_not_seen_as_inherited.py`; comparing as each task begins would find that, and has not been tried). So the matcher's guesses stay, since they still give some of those programs the right answer.

`listed/cached_draw_splits_a_task_from_its_actor.py` shows what is still open.
