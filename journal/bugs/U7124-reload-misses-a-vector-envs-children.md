# U7124: reload misses a vector envs children

**Found by** a tester of 0.3.0. WRONG, with no fault. A job pauses, and its user edits the reward of an environment that runs in an `AsyncVectorEnv`. `resume --reload` names that file and says that the job goes on with its edits. Seen: training goes on with the old reward, and nothing says so. An evaluation in a task has the new one. Right: the new reward, or a refusal or a warning that names the child processes. The control uses a `SyncVectorEnv`.

**Cause, from reading.** _worker/steps/mending.py:260 edits only the functions of the worker's own process. So a `SubprocVecEnv`, a pool and a `DataLoader` with lasting workers must keep the old code too.

**Fix.** None yet. The tester proposed: warn when a process that takes an edit has Python children, and list that limit in docs/jobs.md.

**Test.** `tests/bugs/mending/reload_misses_a_vector_envs_children.py`.
