# R2001: a replay went on with a dead machine's scratch folder and token

**Found by** review of the fix for [R1400](R1400-variables-were-not-recorded.md).

**How it showed.** After its machine's death, a task raised `FileNotFoundError` for a file in `SLURM_TMPDIR`, and used a token that had been issued to that machine.

**Cause.** Some variables stand for something outside the process. The replay was shown the old value, and went on with it after it had caught up.

**Fix.** A node's credential is never recorded. A scratch folder that the new machine lacks is made again, with links to what the new machine's holds. Both are known by their names (`crates/recorder/src/inputs/variables.rs`). For any other path that is gone, unfinished work is shown the present one.

The tester of R1400's fix found two more. A replay that put the environment back left the dead node's for later tasks, so its worker now ends with it. And a replayed `setdefault` set nothing, so a variable that the new node lacks is now really given its old value.

**Tried, and undone.** To make the old folder itself a link broke `rmtree`. To give an actor every old value for good left its new calls with a dead machine's data folder. A tester found both: `files/scratch_folder_becomes_a_link.py` and `disks/moved_actor_keeps_a_dead_machines_data_folder.py`.

**Tests.** `replay_is_given_a_dead_machines_variables.py`, `replay_leaves_a_dead_nodes_variables_behind.py` and `setdefault_sets_nothing_in_a_replay.py` in `tests/bugs`.

**Cost.** The folder stays. A replay whose outputs show a credential or a path that has changed diverges, as in the release.
