# F510: an offline Weights & Biases run kept no step after a death

**How it showed.** An actor logged 40 steps, and its node died after 20. `finish()` succeeded, and the run's file had none of them.

**Found by** running a lab's programs through the death of a node.

**Cause.** wandb's service, a child process, writes the file. The replay was given the run's old name, and the old answer that its folder did not exist. The new service found a file there, and wrote nothing.

**Fix.** An adapter (`_worker/inputs/wandb_runs.py`) puts the lost life's file aside as wandb chooses the folder, and the replay logs all of it again. It is renamed rather than removed, in case the replay never gets that far.
A new folder for each life would have had `wandb sync` send the early steps twice.

**Test.** `tests/bugs/libraries/wandb_run_is_left_empty.py`, with wandb 0.32.

**Cost.** Until [images held children](../process-trees.md), all of such a job's calls were kept and replayed. The adapter stays for a job that has none. Online runs were not tried. A version of wandb without `set_sync_dir_suffix` is not adapted.

**A task's savepoint inside `wandb.init`** made its test fail in three runs of three, in three ways: wandb took the restored process for a fork, its connection was refused, or the run was empty.
Its loop is now told the new PID, and a task takes no snapshot there. An actor that dies in the middle of `wandb.init` has not been tried.

**It came back** when a replay that comes to another change after a draw began to raise. wandb makes a link by way of a name with its PID, and writes that to its own log. Once a package has been told its PID, a name or a file that shows it is no longer compared.
