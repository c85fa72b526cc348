# U7124: reload misses a vector envs children

**Found by** a tester of 0.3.0. WRONG, with no fault. A job pauses, and its user edits the reward of an environment that runs in an `AsyncVectorEnv`. `resume --reload` names that file and says that the job goes on with its edits. Seen: training goes on with the old reward, and nothing says so. An evaluation in a task has the new one. Right: the new reward, or a refusal or a warning that names the child processes. The control uses a `SyncVectorEnv`.

**Cause.** A child process has no session, and takes no edits.

**Fix.** A worker that starts one leaves a note, and an edit that a child may use is refused. Tasks, actors' methods and what only they call can still be mended.

**Test.** `tests/bugs/mending/reload_misses_a_vector_envs_children.py`.
